# workload-8: the merge of an unfollowed copy into a hidden index drops a version without a conflict entry

Status: suspected

- **Found by** the simulator, in 2 of 1,100 seeds of `--local`. It was not run on real processes, and the causes are from reading the traces.
- **Kind.** Lost data. Trigger: a follower unfollows an index, a later leader merges the shared copy into another index of its name, and the unfollowed
  copy then enters the catalog.
- **How it showed.** When a group formed, the copy's document replaced one of the target, and no conflict entry was stored. After promotions, a delete in
  an unfollowed copy of the target removed the other copy's document, which it had never seen.
- **Probable cause.** `PageJoin` assumes that a hidden index gets no later writes. Its marks cover the target's version, because a leader logs merges
  into both in one branch. `SeparateDeletes` does not apply to a join from another index.
- **Untested fix.** `IndexAdoption.mergeUnfollowedCopy` makes such a hidden index visible under a recovered name, as for any index that was local.
- **Seeds.** They were 1078 and 1157, and no longer show it. Seeds change with every change of the protocol.
