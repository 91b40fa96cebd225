# Finding a retried write in the log

## Problem

When a primary dies, the coordinator does not know whether its request was logged. Events have
generated ids, so a blind retry would store them twice.

## Options

| Option | Cost |
|---|---|
| The coordinator generates ids, and a retry looks them up | 2.4 us and 8 B per event and copy for the id terms in the component measurements, plus the id on eight zone crossings |
| A table of recent request ids on every copy | One insert per record and copy, about 675,000/s at 300,000 events/s, and it must survive flushes, restarts and bootstraps |
| **Scan the log on a retry** | About 4 B per record, and no work until a failure |

## The design

Each record carries (coordinator boot, request number). A retry names a committed end that the
coordinator saw before its first attempt, so the original can only lie after it. The new primary
scans record headers from there, which under steady traffic is a few milliseconds of the log.

The scan is limited to 20 million operations. Past that, the client gets a 503 that says the outcome is
unknown. A primary also remembers the retries that it has seen, so that a delayed first attempt cannot
be logged after its own retry.

## A coordinator that knows no position

After its restart a coordinator has seen no committed end, so its retry scanned from 0, under the writer lock, and stopped
the shard's other writes. It now starts at the end of the shard's stored commit. Using that end always would be wrong: a
follower records an imported commit before it installs it, so after a promotion the commit can be ahead of the log, and the
scan would miss the original. It counts only for an index of the current epoch. The applied log is immutable, so the scan
also moved out of the lock, and only the records since then are searched under it.

## Which attempt's answer counts

Any attempt's committed answer used to be final. An attempt that logged nothing, such as one with only conflicts, does not
keep a later attempt from logging, so the client could get 409 for a write that was then stored. A superseded answer now
counts only if it logged something.

## In the simulator

The simulator used to have its own lease check and no retries. It now runs `protocol.write` with a client that retries and
replays, and `WriteMutationTest` plants a bug in each rule.

The existing faults rarely reached three of them.

| Mutant | Seeds that found it | Addition | Afterwards |
|---|---|---|---|
| Acknowledge without checking the write lease | 0 of 400 | A partitioned leader whose fsyncs take 20 s. Blocking the links inside the region instead found nothing in 300 seeds, since the traced region had one node | 3 of 250 |
| A delayed first attempt is logged after its retry | 1 of 400 | Broken connections, and requests that wait in a queue | More than 13 of the first 35 |
| An unfinished generation leaves the window | 1 of 1,115 | A third of the generations report their ranges late | 2 of 130 |
