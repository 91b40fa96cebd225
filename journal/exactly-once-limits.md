# What "stored once" and "survives" cannot cover

## Problem

A review listed four caveats of the manual that the README did not mention. One was a fault: [joins-7](bugs/joins-7-mapping-conflict-hides-acknowledged-document.md).
For the other three, two histories leave the same records or requests and need different results. The arguments are a model's, from the code; no option was built.

## A replay brings back a deleted event

A producer replays a create after a user has deleted its event. Or the user deleted the event by mistake, and sends it again. Both send the same bytes to the same state.

| Option | Why not |
|---|---|
| 409 if a tombstone has the id and `@timestamp` | 409 tells a producer that its event is stored. The second history then loses an acknowledged write, and so does a correction by delete and create, which OpenSearch accepts |
| The same, only for an equal source | It still refuses the second history, and keeps a hash of a source that must be erased |
| Keep the ids of expired generations | Storage would grow without a bound, at 181 billion events a week |
| Refuse events older than the retention | It refuses a backfill, and a device with a wrong clock. Retention counts from the rollover, not from `@timestamp` |

## A merge can keep two copies, or a deleted event's retry

Two live copies with one id and `@timestamp` are always reduced to one (`EventCopy.judgeOrder`), so a producer that follows the contract gets no lasting duplicate. What remains:

| Case | The two histories |
|---|---|
| One id with two timestamps, after `accept_loss` or a restore of the second create's leader | It is a retry if the first generation was in that leader's retry window, and a new event otherwise. Only the lost catalog knew the window |
| A later leader deleted the first copy, after `accept_loss` for the retry's leader | The lost tail may have deleted the first copy before the second create, which is then a new event that the later delete never found |
| The first copy was deleted in the retry's epoch, or below feature level 3 | The delete and the create are in different shards, whose logs have no common order within an epoch. Older deletes did not record the first one |

Removing the second copy loses an acknowledged event in one history of each pair, and keeping it leaves a visible surplus that a user can delete. So it stays.
Ordering all shards of a stream would decide the third case, at the price of a sequencer for every write. Refusing creates while a tail is outstanding would decide all three,
but a follower must take writes while home is dark.

## A later version displaces an acknowledged one

Two leaders each acknowledge a create of one id, and the index can show one document. Only a refusal of every create of an absent id, for as long as the former leader
is dark, would prevent that. The earlier version is therefore replaced as by a later put. A token promises a state that includes its write's effect, not that no later write
has replaced it, and the displaced source is in `convoy-conflicts`.
