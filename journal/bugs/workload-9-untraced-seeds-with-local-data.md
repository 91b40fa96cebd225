# workload-9: a third copy undoes a delete, and an adopted generation keeps the policy of a replaced template

Status: suspected

- **Found by** the simulator. Neither case was run on real processes.
- **The delete.** One of 1,100 seeds of `--local` showed it. Two followers had unfollowed an index. The leader deleted a document that one of them held,
  and the other wrote that id. After the merges, the deleted version was visible. Probably `SeparateDeletes` had dropped the delete to spare the other write.
- **The policy.** `bin/simulate --catalogs --local --seed 1900`, one of 8,000, ends with an adopted generation under the shorter policy of a replaced
  template. It has a deletion of the stream and no unfollow. The cause was not traced.
- **A false alarm.** In seed 7122 of that mode, `RetentionChecker.checkUnitedCopies` rejects a shorter policy that a user had set before the unfollow.
