# Running the protocol loop on the thread that has the input

## Problem

A primary of two cores took 25,000 events/s in 300 requests, with two backups. Its threads were switched in 4,700 times a second, and no Java method had more than 1% of a profile.
The kernel's task switch and wake-ups had 17%. Every frame, fsync and validated group woke the `replication` thread, which then woke the next thread.

A backup's second answer also woke the loop while the next group was being validated. The loop then logged a part of that group, and the rest waited for a second pair of fsyncs on all three nodes.

## Choice

A lock now confines the protocol, instead of a thread. If the loop is idle, a transport thread handles a replication frame of up to 32 KiB itself, the log's thread a finished fsync, and a worker the records of its group. Each then flushes.
The loop's own thread keeps ticks, cluster states, large and packed frames, followers' frames, and whatever arrives while the lock is held or the flush interval has not passed.
