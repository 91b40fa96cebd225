# journal-29: purges lose documents, and were switched off without a diagnosis (dormant)

Status: dismissed

Found by a model tester at commit 034bf420, by reading, and not reproduced. Kind: lost data. Trigger: several faults.

## Promises

- A merged document is as if both clusters' operations ran in origin order, 404 deletes and `noop` updates included.

## How it shows

Seeds 8000165, 8028620 and 8082030 at cfa9ef49 lost a document, kept a deleted field and lost a field.

## Cause

Each seed still fails at that commit. We printed every join of the affected id there, with and without the horizons. All three need a purge.

| Seed | Trace |
|---|---|
| 8000165 | The leader had purged before a holder offered a joiner's document of epoch 1. The leader's horizon became the base of the absent id and displaced the put. The same join without the horizon keeps the document |
| 8028620 | The hidden index had purged the tombstone, so it offered an absent record. `PageJoin.findHolderHorizon` applied no horizon, and the target's earlier field stayed |
| 8082030 | A join stored a holder's horizon as the base of a record that had only an update. In the merge into the other index, that base displaced the earlier put |

## Why it is dismissed

Only `CompactionStep.LogReset` logs a purge, and only if `Purges.isAllowed`, which `Purges.IS_ENABLED` prevents. Without one every horizon is `Origin.NONE`,
`Purges.applyHorizon` changes no record, and every tombstone stays. No seed lost an operation because a mark covered it. `TailImport.computeFinalMarks` and
`MinCheckpoint.getMarks` do combine the marks of two indices, but these seeds are no evidence for or against them.

The code of purges has since been deleted; 43a9ebe2 has it. These three faults must be fixed before it returns. An index with ever new, deleted ids grows without a bound.
