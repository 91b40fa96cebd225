# revival-2: a node that registers twice can take a delta for the whole state

Status: fixed

- **Found by** `MetadataNodeTest.majorityWithCorruptLogsWaitsForTheOperator`, which failed in 3 of 100 runs.
- **Kind.** A wrong catalog on one node. The test registers twice; a real node registers once per process.
- **How it showed.** The node's state had no index, and later not even the cluster's UUID, while the controllers were intact.
- **Cause.** Each registration starts a poll. `StateReplica` took any response whose base was not its own version for a snapshot, and so also the other poll's delta.
- **Fix.** It ignores such a delta, and a snapshot that is not newer.
- **Failed attempt.** The failure was first attributed to [revival-1](revival-1-empty-controllers-elect-each-other.md), whose fix did not change its rate.
- **Cost.** None.
- **Test.** The same test, repeated 100 times by hand. A single run rarely hits the race.
