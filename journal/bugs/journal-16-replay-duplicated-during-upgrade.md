# journal-16: below feature level 2, an upgraded leader stores a replayed event twice

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A `create` replayed with the same id and `@timestamp` is stored once while retained, across rollovers and failovers, in any region.
- Nodes and regions upgrade one at a time, in any order, under writes and searches.

## How it shows

Home is upgraded and east is not. Create an event, roll over 11 times and replay it. Expected: 409 or 503. Actual: 201, and two copies that
outlast the upgrade.

## Cause

StreamGenerations checks generations without time ranges only if `FeatureLevel.BRANCHES` is active, which waits for every node of every
cluster.

## Proposed fix, untested

Possible once the leader's own nodes are upgraded, since the lookups write no new format. The cost is one lookup per generation for creates
with ids.

## Same mistake

journal-28.

## Test

`system-tests/cases/journal/journal_16_replay_duplicated_during_upgrade.py`
