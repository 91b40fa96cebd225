# limit-14: searches collapse once they cycle through more shards than stay loaded

Status: fixed

- **Found by** a model tester of the limits. Kind: hang. Takes: plain use, on a node with 67,200 copies and a quarter of the heap that `docs/sizing.md` advises. Breaks the promise that overload gives 429.
- **Steps.** Run regions of one node with a heap of 2 GiB, and 400 streams of 168 generations. Each region gets 20 searches a second, each over one stream.
- **How it showed.** Expected: slower answers, or 429. Got: 606 searches in flight on home, the oldest for 30 s, ten minutes after the last rollover. A fresh count of one stream had no answer in 20 s in any region. Health was green, and each node used 2 of 22 cores.
- **Cause** (one thread dump). 56 search threads were in `Segment.open`, `unmapReleasedFiles` and `SegmentInput.close`. Closing a shared arena needs a handshake with every thread, and the VM thread runs those one at a time. About 18,700 files were mapped.
- **Reproduced** with 1,008 shards on a heap of 256 MiB: 4,096 files waited to be unmapped, up to 10 of 16 searches were in the handshake, and most of the others waited for the locks of their shards.
- **Fix.** `MappedFile` maps a `MappedByteBuffer`, counts its running reads, and unmaps it with `Unsafe.invokeCleaner` after the last one. That stops no other thread, and a read after `close` still throws.
  In alternating runs on a busy machine, the script's searches ran at 67, 73 and 62 a second, against 24, 29 and 29 before.
- **Rejected.** One arena for many files lets a loaded shard keep deleted files on the disk. Reading small files into the heap leaves the larger ones as they were. An automatic arena unmaps only at a collection.
  `mmap` through the foreign linker needs its own `open`, with the platform's encoding of paths; it is the replacement once the JDK removes `invokeCleaner`.
- **Cost.** Two atomic operations for each copy out of a mapping, which a page in the pool does not need; not benchmarked. The JVM must allow `sun.misc.Unsafe`, as `bin/jvm.options` does.
  The run with 67,200 copies was not repeated, and why it got no 429 was not traced.
- **Test.** `system-tests/cases/memory/limit_14_searches_wait_for_unmapping.py`, which looks for the handshake in thread dumps so that it asserts no duration, and `MappedFileTest`.
