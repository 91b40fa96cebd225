# Index identity: what was removed, and what cannot be fixed

Unfollowed, local and merged indices caused 72 of the first 432 bugs, and `bin/simulate --local` still failed 5 of 1,500 fresh seeds, two of them with a lost write.
Each earlier fix had added a case. This entry records the rules that remove states instead, and the caveats for which we found no fix.

## Rules

| Rule | Removes | Cost |
|---|---|---|
| A cluster with an unfollowed index cannot enter a failover group (`UnfollowedIndexGuard`) | A copy whose replicated versions become new writes: [twins-2](bugs/twins-2-released-index-repeats-merged-documents.md), [overlap-1](bugs/overlap-1-second-unfollowed-copy-stores-stale-version.md) and seed 90000140 | Its user copies the documents and deletes the index first |
| Indices that a member has under two names are never merged | [identity-1](bugs/identity-1-merge-of-separate-indices-loses-write.md) | Users search `NAME*` |
| Nor are indices that a leader whose loss was accepted could have deleted | [seeds-2](bugs/seeds-2-deletion-after-accepted-loss-misses-joined-index.md) | The same |
| Every deleted index is retained in one form, outside its stream and its merge | [horizon-1](bugs/horizon-1-deleted-generation-loses-tail.md) | Disk, until the followers have mirrored the deletion |
| A restricted follower discards a tail only on its own operator's request | [identity-2](bugs/identity-2-restricted-follower-discards-only-copy.md) | One more call, on each such follower that has a tail |

Rejected: a new UUID for an unfollowed copy. It would have avoided about 35 bugs, but segments, generated ids, tokens and object keys contain the UUID, and the copies of released
versions would still need today's code.

The code that offers an unfollowed index to a group stays, because a group that an earlier release formed may not have finished that. It also still serves a cluster that has
unfollowed everything, leads itself as the first member of a new group, and only then learns of an earlier catalog. Refusing that cluster would also refuse every migration by unfollowing.

## Sweeps of `--local`

| Code | Seeds | Failed |
|---|---|---|
| The first four rules | 1,500 from 90,000,000 | 6: identity-3, identity-4, one dropped delete in a join, and three errors of `LocalDataChecker` |
| With those fixed, e4993529 | 2,000 from 90,000,000 | 1: the checker took an update of an unseen version for the update alone |
| 9f2f75ba | 2,500 from 94,000,000, and part of the next 2,500 | None of the former. [identity-7](bugs/identity-7-deletion-during-reunion-keeps-older-copy.md) in the latter |
| 82a604e6 | 2,500 from 95,000,000, and part of the next 2,500 | [identity-8](bugs/identity-8-deleted-version-returns-from-third-copy.md) in the former. A stall in the latter, since fixed |

Later sweeps are in [simulation](simulation.md#sweeps).

## Promotions with an unfollowed index

The failures that remained after the rules above all needed the promotion of a cluster that holds an unfollowed index, and identity-7 lost a write. That promotion now gets 400 without `force`.
The cost is a step in a documented failover: the user copies the documents and deletes the index. The code that joins the copies stays, for `force` and for indices that a release has already united.

| Question | Decision | Rejected |
|---|---|---|
| A switchover | Refused too, before it stops the leader's writes | Allowing it: draining the leader does not order the operations of two copies |
| A member of a group | Never refused, by election or by request. It holds such an index only if it entered under an earlier release, or as a leader that then found an earlier catalog | Refusing would stop the group from failing over, and `force` would take the member out of it |
| An unfollow after the check | Every step of the promotion checks, including the transaction that begins the epoch | Refusing the unfollow: a promotion is not in the metadata, so a command cannot see it |
| The documented remedy | Copy and delete, which works while the leader is dark | `force`, which also skips the drain and the check for an unlisted follower |
| The simulator | `--local` follows the remedy. `--reunions` forces, and runs the mutants | Forcing in some seeds of `--local`, which would hide which of the two a sweep has tested |

If the unfollow arrives after the leader has voted in a switchover, that leader resumes once its vote has expired ([liveness-2](bugs/liveness-2-leader-waits-for-abandoned-switchover.md)).

## A retained deletion ends after 12 hours, or on a full disk

A leader that is cut off deletes an index, by request or by its policy. Its successor writes in that index or extends its policy, so the index stays. If the former leader has
removed its copies before the two meet, the index lacks the writes that had not been replicated.

The former leader gets the same messages, none, whether its follower is dead or has taken over. In the first case it must erase the data in a bounded time, because
erasure and retention are promises too, and it must free the disk, because it is the only cluster that takes writes. In the second it would have to keep the data until a partition of unknown length ends.
No rule satisfies both. The successor cannot help: it has acknowledged its write before it can hear of the deletion, and refusing writes until then would end failover.

| Option | Why not |
|---|---|
| Keep the copies until `accept_loss` | A dark follower then stops erasure without a bound, and a full disk stops the leader's writes although its user has deleted data to prevent that |
| Delete the successor's index too | It loses writes that were acknowledged after the deletion, and that nobody asked to delete |
| Move the tail to the object store | It frees the disk, but erases nothing, and the store may be down in the same outage |

So the only writes that can be missing are those whose deletion their own leader acknowledged. `index.retention_lease.period` sets the time.

A holder that leads again keeps the copies ([identity-6](bugs/identity-6-promotion-releases-retained-copies.md)). One that follows a third leader keeps them, without a group, until that leader has merged every catalog ([identity-9](bugs/identity-9-third-leader-releases-retained-copies.md)).
adoption of that UUID would have to revive the retained entry, with its files. It was not built ([identity-6](bugs/identity-6-promotion-releases-retained-copies.md)). It needs a restore of the former leader, or its promotion before it has reported to its successor.

## Two clusters both acknowledge after a promotion

With two clusters, the follower cannot tell a dead leader from a failed link, and the leader cannot tell a dead follower from one that was promoted. If the leader stopped
whenever it lost the follower, the second region would halve its availability. If the follower waited for the leader's consent, it could never replace a dead one. Only a third party
breaks the symmetry. The object stores cannot be that party, because each belongs to one of the two regions, and writes must continue while a store is down.

The third party that Convoy has is a third member of a [failover group](../docs/failover.md). Without one, no write is lost: the old leader's reads are `incomplete` within the read lease, and its
writes are merged as a tail.

## A cluster that has not joined answers as complete

A cluster that was never told to follow, or was restored to before it was, has exactly the state of a cluster that stands alone, and no message distinguishes the two.
Reporting `incomplete` there would make every single cluster incomplete for ever. From the request that tells it to follow, it no longer leads, and its catalog has no freshness until the leader has vouched for it.

## The join of an unfollowed index

A promotion refuses an unfollowed index. With `force` it is [joined](../docs/tail-recovery.md#the-result-of-a-join) with the former leader's
copy, and gets the longer of the two policies. Its own writes count as later than those of the branch that it followed at the time.
Once that join has begun, deleting the index gets 503 while a member's tail is outstanding. A delete from before the promotion, in either copy, removes only versions that this copy had seen.
An update that a merge has applied to an unseen version is part of that version, and stays with it.
If a leader has meanwhile merged the shared copy with another index, the unfollowed copy is joined with the result, under the same rule for deletes.
One of the two gets a recovered name instead if the index is from before feature level 3, its deletion is pending, or
a leader has had the two under separate names. Both can then have the merged documents, so the index that was hidden stays out of the other's aliases.

An unfollowed index from before feature level 3 can repeat the leader's origins. Sequence numbers then order its writes, and a document that either copy holds survives the other's delete. The join reads all of the holder's documents, and records every
version whose source differs from the result as a conflict. That includes a document whose generated id both clusters gave out.
