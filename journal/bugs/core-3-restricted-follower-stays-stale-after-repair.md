# core-3: a restricted follower stays stale after the leader accepts the loss of a shard's writes

Status: open

- **Found by** a model tester of the core, on real processes. Kind: outage without an end. Reads report `stale`.
- **Promises.** A follower with a restricted certificate keeps lost writes until its own `accept_loss`, and then follows. A diverged copy rebuilds.
- **Trigger.** `_repair?accept_data_loss=true` on the leader gives up writes that the restricted follower holds and no other cluster does.
- **How it shows.** The shard takes no further write or deletion on the follower, and retries its rebuild: "the copy holds operations that the leader has not merged yet".
  On the follower, `accept_loss` gets 403, also after the leader's, and `_repair?accept_data_loss=true` gets 200 and changes nothing.
- **Cause.** The repair begins an incarnation within the same epoch. `AbandonedTails.listLostEpochs` lists only earlier epochs with the outcome `LOSS_ACCEPTED`, so `Rebuild` keeps requiring the marks of the lost branch.
  [audit-6](audit-6-restricted-follower-stays-stale.md) fixed this for lost epochs only.
- **Suggested fix** (not tested). Record the follower's consent as a branch instead of an epoch: `accept_loss` on a restricted follower of a complete leader gives up every branch below the leader's latest.
- **Same mistake** (read). Every other loss within an epoch: a majority of a shard's nodes that is removed, and an election after which the leader may have forgotten writes.
- **Test.** `system-tests/cases/security/core_3_restricted_follower_stays_stale_after_repair.py`
