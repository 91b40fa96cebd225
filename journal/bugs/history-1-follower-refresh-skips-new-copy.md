# history-1: on a follower, `refresh=true` does not wait for the copy of a new index

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** One node had an 800 ms round trip to its Raft leader. After a rollover, a write with `refresh=true` got 201 within 0.2
  s, and 5 of 8 counts on that node answered 0.
- **Cause.** A node that did not know the shard yet reported no error, and on a follower it did not wait for its catalog.
- **Fix.** Before each refresh, `WriteRefresher` runs a barrier after which every node with a catalog lease knows the shard.
- **Same mistake.** The barrier also covers nodes without a copy, which searched the stream without its new generation, on the leader too. A
  refresh whose own node lacks the index after 10 s omits `forced_refresh`.
- **Cost.** One Raft entry per refresh; see leasecheck-1.
- **Tests.** `WriteRefresherTest.everyNodeLearnsThePlacementBeforeEachAttempt`.
