# merge-3: `lag_millis` ignores a stale catalog

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: ordinary fault.

## Promises

- `lag_millis` bounds the age of the oldest write that a follower may lack.

## How it shows

East follows no index yet and is cut off; home writes to a new index. After 8 s, `/_ccr/stats` and `/ord*/_ccr/stats` report 0. A missing
generation was not tested.

## Cause

`FollowEndpoints.addLag` takes the maximum over the known primaries only.

## Proposed fix, untested

Include the catalog's staleness in the top-level value, and report null while it has no bound.

## Same mistake

`convoy_max_staleness_seconds` covers only started copies, by its description.

## Test

`system-tests/cases/merge/merge_3_lag_ignores_catalog.py`
