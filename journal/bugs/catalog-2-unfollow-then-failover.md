# catalog-2: after `unfollow` and writes on both sides, a failover silently loses the former leader's writes

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `unfollow` makes a target local and writable for good, and is refused in a group.
- Indices that only another cluster has are adopted; colliding ones merge by id or become `NAME-recovered-...`.
- A returning leader hands over its tail and follows unconfigured; its writes are searchable within seconds and `incomplete` clears.
- A `max_staleness=T` read holds every write acknowledged more than T before it, or gets 503.

## How it shows

East unfollows `orders` (5 documents); home and east each take 10 more. Home is killed, east is promoted, home returns. Expected 25
documents. Both regions have 15, home's 10 are in no index and not in `convoy-conflicts`, and a `max_staleness` read answers 200 with
`incomplete: false`.

## Cause

`Following.unfollow` keeps the index's UUID, and a follower logs local writes under the leader's epoch and incarnation
(`Incarnations.observeIncarnation`). Two histories then have the same origins. `IndexAdoption.mergeSharedIndices` takes them for one index,
east's marks cover home's records, the tail is empty, and home follows east's log.

## Proposed fix, untested

Local writes on a follower need a branch that no other cluster uses: begin an own incarnation at `unfollow` and for local indices, and keep
it apart from the observed one. The ordinary join then merges both sides. Indices that were unfollowed earlier already share origins; merge
those as a joiner's (new writes), or adopt the other copy under a new UUID and name.

## Same mistake

`Following.offerIndices` offers an unfollowed index under the UUID that the leader has, when a group is formed. Unfollowed streams, and
`detachIfUnused` followed by a new join, keep their UUIDs too.

## Test

`system-tests/cases/catalog/catalog_2_unfollow_then_failover.py`
