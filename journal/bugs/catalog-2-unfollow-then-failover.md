# catalog-2: after `unfollow` and writes on both sides, a failover silently loses the former leader's writes

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** East unfollowed `orders` (5 documents), and home and east each took 10 more. After a failover to east and home's
  return, both had 15. Home's 10 were in no index and not in `convoy-conflicts`, and reads claimed to be complete.
- **Cause.** A follower logged local writes under its leader's epoch and incarnation, and an unfollowed index keeps its UUID. East's marks
  therefore covered home's records, and the tail was empty. Generated ids and `_checkpoint` tokens of the two copies were equal too.
- **Fix.** From feature level 3, `Branch.of` gives a follower a branch of its own: the leader's incarnation plus an offset below 2^20 from
  the cluster's first UUID. It needs no stored state, and rises whenever the stored incarnation does. The ordinary join then merges both copies.
- **Logs that already repeat origins.** `TailImport` notices that the digests differ although the lineages agree. Where compaction has removed
  the digests, it assumes so for an index that was local and predates level 3. It then requests every document and ignores the marks, and
  `PageJoin` records each version whose source differs from the result, under a key that includes the id and the source.
- **First attempt.** It compared only the digests at the holder's fork. A run that upgraded from 034bf420 and then formed a group still lost 10
  documents: the holder moves a fork that lies inside one of its records back to that record's start, where the digests agreed. That counts as a
  difference now.
- **Same mistake.** An unfollowed stream, an unfollowed index that is offered when a group forms, and one that outlasts a detachment and a new
  join all take the same paths. `detachIfUnused` left the cluster leading in its former leader's branch until the next tick; it now begins an
  incarnation in the same transaction. Local indices under other UUIDs are catalog-4.
- **Rejected.** A stored local incarnation has to be renewed at each place that changes the incarnation or the role. A new UUID at `unfollow`
  would change every generated id and object key. Storing the holder's documents as new writes would revive what the promoted cluster had
  deleted, and undo its updates. `SiblingBranches` needs the exact fork, which compaction removes.
- **Cost.** The merge of an old unfollowed index transfers all of the holder's documents, and also records versions that the other side had
  seen. Its order between the two sides is that of the sequence numbers. Two followers share an offset with probability 2^-20.
- **Test.** `LocalIndexTest.followersWriteInBranchesOfTheirOwnAboveTheLeaders`, `clusterThatStopsFollowingWritesInALaterBranchAtOnce`, and
  `RepeatedOriginsTest`.
