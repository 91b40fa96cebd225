# merge-4: `refresh` returns although a serving copy with a forked log lacks the write

Status: fixed

- **Found by** a model tester of failovers and merges.
- **How it showed.** A former leader with a tail of 2,000 documents forwarded writes with `refresh=true`, and 16 of 133 searches there
  lacked them.
- **Cause.** The refresh compared positions, which the longer forked log had passed.
- **Fix.** For a followed index the request carries the token's marks. A serving copy that does not cover them fails, and is asked again
  until it has been replaced.
- **Same mistake.** `deferReadsUntil` still compares positions. A recovering copy is therefore asked once more after the serving ones have
  the write.
- **Cost.** A refresh on a follower opens a snapshot of each copy.
- **Tests.** `CopyServiceTest`, `WriteRefresherTest`.
