# catalogcheck-7: a former leader's retention deletes an index whose policy the new leader has extended

Status: fixed

- **Found by** a model tester of the fix for catalog-3. 034bf420 passes the script.
- **Kind.** Lost data. Trigger: a promotion during a partition, without a group.
- **Promise.** No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
- **How it shows.** The promoted east extends the policy of `orders` to 365 d before the index expires, or names a longer one. Home deletes its
  copy by the former policy, and a write creates the name again. The merge deletes east's `orders`. Without that write, the index stays.
- **Cause.** `IndexAdoption.deleteExpiredPredecessors` turns the member's expiry into a tombstone. Only a later write voids it, and a later policy does not.
- **Fix.** The index stays, and the successor gets a recovered name, if the member's marks do not cover the last change of the index's policy or of its
  policy name.
- **Same mistake.** No other merge turns an expiry into a deletion: a tombstone with `is_expiry` deletes no copy.
- **Cost.** None.
- **Test.** `ExpiredPredecessorTest.bothStayIfTheNewLeaderHasExtendedTheRetention`.
