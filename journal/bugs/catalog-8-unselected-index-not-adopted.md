# catalog-8: an index outside the promoted follower's patterns is never adopted

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: ordinary fault.

## Promises

- Indices that only another cluster has are adopted; colliding ones merge by id or become `NAME-recovered-...`.
- While the leader may lack acknowledged writes, every read reports `incomplete`, and `max_staleness` gets 503 without `allow_incomplete`.
- A returning leader hands over its tail and follows unconfigured; its writes are searchable within seconds and `incomplete` clears.

## How it shows

East follows only `ev-*`; home has `orders` with 10 documents. After a failover and home's return, `incomplete` clears but the leader
answers 404 for `orders`. One write through home gets 201 and creates a new `orders` with 1 document in both regions. The 10 documents
remain only on home, renamed to `orders-recovered-...`.

## Cause

`IndexAdoption.isKnown` takes a skipped index as known unless a group, a local name or a pattern selects it.
`ManualPromotion.recordLocalEnds` and catalog.md both say that it is adopted.

## Proposed fix, untested

Make `mayBeSkipped` equal to `partial`. An index that retention deleted can then return from a lagging member and meet its successor, so fix
catalog-3 first.

## Same mistake

None found.

## Test

`system-tests/cases/catalog/catalog_8_unselected_index_not_adopted.py`
