# audit-5: a `min_checkpoint` read through an alias lacks the write after the alias has moved

Status: open

Found by a model tester of recorded histories. Kind: wrong answer. Trigger: plain use, without a fault.

## Promise

A `min_checkpoint` read holds the token's write in any region, or gets 503.

## How it shows

An alias is moved to an existing index, and that is acknowledged. A document is then written to that index. A search of the alias on a follower, with the
write's token, gets 200 from the alias's former target. That lasts for the catalog's lag, and on a follower that is cut off for the whole partition.

## Cause

A token holds positions in shards and the origins of their indices, but nothing of the rest of the catalog. `MinCheckpoint.mayLackIndex` accepts any catalog
that lists the token's indices. `ReadCoordinator.listTargets` then checks only the shards that the older alias selects, and the token names none of them.

## Proposed fix, untested

If the token names an index that the read's plan omits, require a catalog that was confirmed after the request arrived, as for an index that is missing.
A read that includes every index of its token needs no wait.

## Same mistake

By reading: an index that is added to an alias, a deleted index whose name becomes an alias, a get through an alias, a query on `_index` that names an alias,
and an elected leader before its [merge of the catalog](audit-3-catalog-request-before-merge.md).

## Test

`system-tests/cases/search/audit_5_token_read_through_moved_alias.py`
