# journal-20: `_forcemerge` of 1,568 shards silenced a node for 5 s

Status: suspected

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: hang. Trigger: operator action.

## Promises

- A node silent for 2 s loses its primaries at once, and its copies after the node-left delay.
- `_forcemerge` ends under continuous updates, and waits at most 20 s for a reader.

## How it shows

A follower node sent nothing for 5 s, and its copies were reported as failed.

## Cause

Unknown. CopyService.runOnCopies starts the compaction of every shard at once.

## Proposed fix, untested

Probably possible, by bounding the shards in flight.

## Same mistake

`_flush` takes the same path.
