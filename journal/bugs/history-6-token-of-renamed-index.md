# history-6: a `min_checkpoint` read answers 200 without the write once its index is adopted under another name

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** Two leaders created `orders` with different shard counts. After the merge the former leader's was
  `orders-recovered-...`, and a search of `orders` with the token of its document got 200 without it.
- **Cause.** The token's index was found by its UUID, and only the indices of the target were checked against the token.
- **Fix.** `MinCheckpoint.findOmittedName` refuses a read that has the former name of a renamed index or stream and omits the new one. The
  503 names it. A token of a write under the new name is not affected.
- **Same mistake, not fixed.** By reading: if the former name is now an alias, the read is not refused. Neither is a read with the token of
  a tail document that the leader's mapping refused, which is in the conflict stream: marks cannot exclude single operations.
- **Cost.** None for other tokens.
- **Test.** `ReadCoordinatorTest.minCheckpointIsRefusedUnderTheNameThatItsIndexHadBeforeAMerge`.
