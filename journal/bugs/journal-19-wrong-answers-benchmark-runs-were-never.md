# journal-19: wrong answers of benchmark runs were never examined

Status: dismissed

- **Suspected by** a model tester at commit 034bf420. In [one run](../scale.md#the-139-wrong-answers), 139 of 498,000 answers counted as wrong
  while a follower rebuilt and its disks filled, and 131 of them were not kept.
- **What was run.** `convoy bench --pause-follower` on two regions of three nodes, with 60 shards, a gap of 843,000 events and expired leases.
  During the rebuild each follower node was killed and restarted with `limits.min_free_disk` above its free space, so that downloads
  failed. About a minute later each was restarted with the default. No write failed in the kernel.
- **Result.** With `--allow-incomplete`, none of 90,750 answers and no count was wrong, and all 180 copies ended with the leader's digest.
  71,806 answers reported unbounded staleness and 42,683 `incomplete`, so the check required fewer events of those.
- **An earlier run** lacked that option. Its 34,431 wrong answers were exactly those that reported `incomplete`, which the driver then
  rejects unread. That is another way for a truthful answer to count as wrong.
- **Not shown.** The identity of the 131 original answers.
