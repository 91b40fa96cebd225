# journal-16: below feature level 2, an upgraded leader stores a replayed event twice

Status: fixed

- **Found by** a model tester at commit 034bf420. Kind: wrong answer. Trigger: an upgrade from the first release.
- **How it showed.** Home is upgraded and east is not. An event is replayed after 11 rollovers, gets 201, and both copies outlast the upgrade.
- **Cause.** `StreamGenerations` checked generations without time ranges only from level 2 on, which waits for every node of every cluster.
- **Fix.** It checks them once every node of its own cluster supports that level. A check stores nothing, so the other clusters do not matter. The simulator's
  `EventShipper` no longer withholds any replay.
- **Limit.** While the leader's cluster has a node of the first release, it behaves like that release: such a node neither sends nor answers these checks.
- **Cost.** Until the level rises, each create with an id checks every generation of its stream.
- **Tests.** `BulkWriteTest.createChecksEveryGenerationOnceTheNodesOfItsClusterAreUpgraded` and
  journal_16_replay_duplicated_during_upgrade.py (deleted).

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
