# Waiting out a full disk

## Problem

Only primaries obeyed the watermarks, which were 2 GB and 512 MB on any disk. Replication alone filled a backup's disk, and the node
halted on ENOSPC. It then failed three restarts although the index had been deleted meanwhile, because it needed space before it
could learn of the deletion.

## Options

These were compared by reasoning.

| Option | Verdict |
|---|---|
| Halt, and let a supervisor restart the node | The first release. It makes every copy abstain, and the disks of a region fill together |
| A reserve file that is deleted on ENOSPC | Rejected. Whatever filled the disk takes the reserve too, and against Convoy's own writes a watermark does the same without occupying space |
| Close the subscriptions below a watermark | Rejected. A subscription is also the vote and the freshness confirmation, so a full cluster could not be searched |
| **Revoke the flow control window, retry log writes, and boot without writing** | Chosen |

The receiver sends negative credit. A source of the first release subtracts it like any other, so this needs no new message.
Replication stops at half the watermark of client writes. With one threshold, disks that fill together would strand records that a
primary has logged and no backup will take.

A failed fsync normally cannot be retried, because the kernel may have dropped the dirty pages. The log retries the whole batch, which
dirties them again, and it does so only for lack of space.

## Results

Measured once each on three nodes under light load, on a shared machine. The time runs from freeing the space until every stream has
acknowledged a write. No acknowledged write was lost, and no node stopped.

| Fault | Time |
|---|---|
| A file size limit of 0 on every node | 0.3 s |
| Every node's 160 MiB tmpfs filled | 0.4 s |
| The same, with all nodes killed and started on the full disks | 2.5 s |
