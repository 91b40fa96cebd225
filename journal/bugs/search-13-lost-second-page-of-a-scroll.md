# search-13: a client that repeats a scroll's first id after a lost response gets the third page

Status: fixed

- **Found by** the fix of [search-7](search-7-scroll-retry-skips-page.md), of which this is the remainder. Kind: wrong answer.
- **How it showed.** The response with the second page was lost after the node had stored the position, and the client repeated its request. It got the third page with 200,
  and a 404 only for its next request. If the third page was empty or short, the export ended without the second.
- **Cause.** A program that sends the first id for every page sends the same two requests, and expects the third page. OpenSearch and every release up to 0.4.0 served that program.
- **Fix.** `ScrollPosition.rewindTo` refuses a first id that has already returned the second page, with a 404 that names both remedies. It does so at every feature level.
- **Cost.** A program with a constant id fails on its third page, without any fault. The changelog has the upgrade step. A lost second page ends the scroll.
- **The listed clients** all send the id of the latest response:

  | Client | Where it replaces the id |
  |---|---|
  | OpenSearch 2.5.0 and Elasticsearch 9.3.0 for Python | `scan` in `helpers/actions.py`, after each page |
  | OpenSearch 3.10.0 and Elasticsearch 9.5.1 for Node.js | `scrollSearch` in the helpers, before each page |
  | elasticdump 6.131.1 | `lastScrollId` in `__es__/_helpers.js`, after each page |
  | Spring Data Elasticsearch 6.2.0 | `ScrollState.updateScrollId` in the iterator of `StreamQueries`, read as bytecode. The reactive template uses a point in time |

  The Java clients take the id from their caller, and the shippers do not read. Neither group's source was opened for this.
- **Rejected.** Answering with the second page again gives a program with a constant id that page forever. A `Warning` header on the third page, as in 0.4.0, is read by few programs.
  Telling the clients apart by their connection fails behind a proxy.
- **Tests.** `PinnedPagingTest.repeatedFirstIdIsRefusedAndMovesNothing`, and `system-tests/cases/search/search_13_lost_second_page_of_a_scroll.py`.
