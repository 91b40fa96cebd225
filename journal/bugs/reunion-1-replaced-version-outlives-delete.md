# reunion-1: the checker takes a displaced and deleted put for the final one

Status: dismissed

- **Found by** the simulator: seed 155700612 of `--reunions` at 21d16710, 1 of 1,000, fails `DOCUMENTS_ARE_SEQUENTIAL`. Kind: checker error.
- **Trace.** West leads, and east and home have unfollowed the index. The branches order west, east, home.

  | Time | Event on id 5 |
  |---|---|
  | 47.6 s, 51.9 s, 53.8 s | East, home and west each put a version |
  | 59.4 s | Home is promoted by force and joins east's copy. Home's version displaces east's. West's tail does not arrive |
  | 64.0 s | East follows home, unfollows again, and deletes home's version. Its marks cover east's put, and only 15 of the 19 operations up to west's |
  | 67.2 s | East is promoted by force and joins west's copy. West's version becomes visible |

- **The promise** is in `docs/catalog.md`: a delete from before the promotion removes only versions that its copy had seen. East had not seen west's version, so the product is right.
- **The error.** `LocalDataChecker.checkOrder` required east's put to prevail over west's, because no request had replaced it: a join had displaced it, and the delete found only the displacing version.
- **Correction.** A put is not final against a visible version if a delete in a separate copy had seen the put, and had not seen that version. With this alone, the seed passes at 21d16710.
  If the delete had seen the visible version too, the check is unchanged.
- **Test.** `SeparateDeletesTest.deleteSparesAnUnseenVersionThatPrecedesADisplacedOne` runs the sequence on real indices.

A second model, which did not write the correction, read it against docs/catalog.md and confirmed it. A put that had itself seen the visible version still fails the check.
