# limit-14: searches collapse once they cycle through more shards than stay loaded

Status: suspected

- **Found by** a model tester of the limits. Kind: hang. Takes: plain use, on a node with 67,200 copies and a quarter of the heap that `docs/sizing.md` advises. Seen in one run, without a control or a script. Breaks the promise that overload gives 429.
- **Steps.** Run regions of one node with a heap of 2 GiB, and 400 streams of 168 generations. Each region gets 20 searches a second, each over one stream.
- **How it showed.** Expected: slower answers, or 429. Got: 606 searches in flight on home, the oldest for 30 s, ten minutes after the last rollover. A fresh count of one stream had no answer in 20 s in any region. Health was green, and each node used 2 of 22 cores.
- **Cause** (one thread dump). 56 search threads were in `Segment.open`, `unmapReleasedFiles` and `SegmentInput.close`. Closing a shared arena needs a handshake with every thread, and the VM thread runs those one at a time. About 18,700 files were mapped.
- **Suggested fix.** Share one arena among many files, or read small files without mapping them. Then check what a real node's 5,600 copies, and 30 days of them, cost.
