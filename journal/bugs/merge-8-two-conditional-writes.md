# merge-8: two conditional writes over one version both succeed across a failover

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: ordinary fault.

## Promises

- At most one conditional write succeeds over each version.

## How it shows

Both get 200. The merge keeps the second and puts the first into `convoy-conflicts`.

## Cause

`WriteAdmission.admitWrite` lets a condition be validated while the shard's tail is outstanding.

## Proposed fix, untested

Possible, at a cost in availability: answer 503 to a conditional write while its shard has tail sources, until the merge or `accept_loss`.
Asynchronous following cannot both keep the condition and accept these writes at once after a promotion. Trap: `_delete_by_query?allow_incomplete=true` sends
conditional deletes.

## Same mistake

By reading, `create` of one id in a plain index.

## Test

`system-tests/cases/merge/merge_8_two_conditional_writes.py`
