# restore-1: a restored leader that can learn nothing of its forgotten branches loses a new write to an older deletion

Status: open

- **Found by** a model's reading of the fix of [journal-5](journal-5-restored-leader-with-slow-clock.md), and then shown on real processes.
- **Kind.** Lost data. Trigger: a restore, a clock that is behind, an unreachable store and follower, and `accept_loss`, all without a group.
- **Promise.** An acknowledged write survives any failover in the leader cluster.
- **How it shows.** As in journal-5, but the operator ends the wait with `accept_loss`. The put gets 200, and after the reconnection the older deletion
  has removed it. By reading, the same happens without that call if the store was restored with the disks, or if there is no store and the clock is
  behind the forgotten boot but not behind the backup.
- **Cause.** Branches are ordered by number. The leader must choose one above a number that nothing within its reach knows, and only its clock hints at it.
- **Why no fix is possible.** Whatever number it chooses from the backup and a wrong clock, an earlier boot from the same backup can have chosen a higher
  one. Reordering at the merge needs to know which branch was later. The merge sees two branches that descend from one backup and know nothing of each
  other, and the same pair results if the intact disks return after a backup has run in between. What remains is to refuse writes until every
  follower has answered. `accept_loss` exists to end that, and without a store it would stop writes at each restart beside a dark follower.
- **How to avoid it.** Correct the clock before a restore, and keep the store out of it, or use a group.
- **Script.** `system-tests/cases/journal/restore_1_accepted_loss_with_slow_clock.py`
- **Review.** A model reviewer found the argument too broad, by reading. No choice of a number in `Incarnations.beginAbove` is safe. But the two histories look
  the same only after a further boot or failover. In the script the restored leader is still running when it merges, so it knows that its current boot is later than
  every other branch of its own. It could log its writes since the boot again, above the forgotten branch. journal-5 rejected that as incomplete and large, which it is,
  but it would save this write. Failing that, the merge could keep a version that a delete from an unrelated branch displaces in `convoy-conflicts`, at the price
  of an exception to erasure. Neither was attempted.
