# election-5: during a rolling upgrade, controllers of 034bf420 depose an upgraded Raft leader

Status: fixed

- **Found by** a model's reading of the fix of [overload-2](overload-2-overload-causes-election-storm.md), which causes it, and then reproduced. Kind: short outage.
- **How it shows.** The only upgraded controller of three wins an election, and is replaced 13 s later without a fault.
- **Cause.** Ratis sends heartbeats at half the leader's own election timeout, which is now 750 ms. A follower of 034bf420 times out after 600 to 900 ms.
- **Fix.** Below feature level 3, the leader sends a heartbeat to a follower that has had no request for 200 ms.
- **Cost.** None once the level has risen.
- **Script.** election_5_old_controllers_depose_upgraded_leader.py (deleted)

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
