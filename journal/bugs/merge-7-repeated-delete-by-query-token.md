# merge-7: the token of a repeated `_delete_by_query` does not cover the earlier deletions after a failover

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: ordinary fault.

## Promises

- The token of a repeated `_delete_by_query` covers the earlier deletions.
- A `min_checkpoint` read holds the token's write in any region and epoch, or gets 503 after about 10 s, also after `accept_loss`.

## How it shows

The deletions are in home's tail. With the second token a follower returns all 5 documents, under `allow_incomplete=true` and after
`accept_loss`. The first token gets 503 both times.

## Cause

`DeleteByQueryEndpoint.deleteMatches` adds a position of `NO_EPOCH`, which `MinCheckpoint.tightenPromise` turns into `max_staleness=0`
against whichever cluster leads.

## Proposed fix, untested

Put the request's branch into the token, and refuse it unless that branch is current or proven. An accepted loss is no proof.

## Same mistake

By reading, `default_max_staleness` implies `allow_incomplete`, and version 1 tokens take the same path.

## Test

`system-tests/cases/merge/merge_7_repeated_delete_by_query_token.py`
