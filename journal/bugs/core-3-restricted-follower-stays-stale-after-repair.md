# core-3: a restricted follower stays stale after the leader accepts the loss of a shard's writes

Status: fixed

- **Found by** a model tester of the core, on real processes. Kind: outage without an end. Reads report `stale`.
- **Promises.** A follower with a restricted certificate keeps lost writes until its own `accept_loss`, and then follows. A diverged copy rebuilds.
- **Trigger.** `_repair?accept_data_loss=true` on the leader gives up writes that the restricted follower holds and no other cluster does.
- **How it shows.** The shard takes no further write or deletion on the follower, and retries its rebuild: "the copy holds operations that the leader has not merged yet".
  On the follower, `accept_loss` gets 403, also after the leader's, and `_repair?accept_data_loss=true` gets 200 and changes nothing.
- **Cause.** The repair begins an incarnation within the same epoch. `AbandonedTails.listLostEpochs` lists only earlier epochs with the outcome `LOSS_ACCEPTED`, so `Rebuild` keeps requiring the marks of the lost branch.
  [audit-6](audit-6-restricted-follower-stays-stale.md) fixed this for lost epochs only.
- **Fix.** `accept_loss` on a restricted follower works whenever its leader awaits no tail. It also gives up the branches before the leader's current one, but only while the leader stays in that branch. A later repair or restore begins another, and so needs a new consent.
- **Failed attempt.** At first the call succeeded on a follower that had yet to hear of the new leader, and so consented to nothing. The script of audit-6 showed it. The call now waits for a catalog from after its arrival.
- **Cost.** If the leader boots before the rebuild has ended, the call must be repeated.
- **Same mistake.** Every other loss within an epoch begins a branch too.
- **Test.** `system-tests/cases/security/core_3_restricted_follower_stays_stale_after_repair.py`
