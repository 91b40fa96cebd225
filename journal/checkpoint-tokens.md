# Tokens of absent indices

## Problem

A `min_checkpoint` token names shards by index UUID. Each copy checks it against its high-water marks, but an absent index has no copy. A
catalog that was complete, and whose leader had led or proven the token's epoch, took the index for a deleted one and accepted the token.

That inference fails when a leader forgets its own epoch. Take a snapshot of a node, create an index, write to it, restore the snapshot,
and create the index again. A read with the first write's token then answered 200 without that write. The same happened after `accept_loss`
for a follower that held the only copy of the index. The simulator checks tokens only on copies, so reading the code found this.

## Options

| Option | Why it was or was not taken |
|---|---|
| Refuse every token with an absent index | One bulk spans many streams, so its token would fail on a partial follower, and after any deletion |
| Refuse it unless the write is of the current incarnation | Each restart of a cluster would invalidate those tokens for good |
| Keep a tombstone per deleted UUID | Hourly rollovers of 400 streams would add 3.5 million a year |
| Put each index's origin into the token | It would about double a token, which must fit into a URL with 400 shards |
| **Put the latest index origin of each branch into the token** | Chosen. The catalog's marks already tell a deleted index from one that never arrived. A typical token has one such origin, of about 13 bytes |

## Rule

An absent index counts as deleted only if the catalog's marks cover all of the token's origins. The conditions on the epoch remain,
because a write of a later branch can void a deletion. A follower's local indices have no marks, so their tokens take the second option.

A token of version 1 has no origins, and is treated as the first release treated it.
