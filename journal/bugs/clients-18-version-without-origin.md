# clients-18: a redelivered put survives its delete after two merges

Status: fixed

- **Found by** the simulator (`DOCUMENTS_ARE_SEQUENTIAL`), with a forgotten election and a restored region. Kind: wrong answer.
- **How it showed.** One branch deleted an id at version 29000. A later one deleted it without a version, and then put it at 25000. The first merge voided
  the put. Then the region with the put became the leader, and kept it.
- **Cause.** The joined tombstone had the version 29000, but only the origin of the unversioned delete. The new leader's marks covered that origin, so the holder
  did not offer the record.
- **Fix.** `TailExport.isCovered` is false for a record that has had an external version and whose last put or delete has none.
- **Rejected.** Storing the origin of the highest version would change the record format for a mix of writes that is rare.
- **Test.** `ExternalVersionJoinTest.displacedVersionIsOfferedWhateverTheMarks`
