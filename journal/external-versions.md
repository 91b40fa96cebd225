# External versions

Kafka Connect's sinks send a record's offset as `version` with `version_type=external`, and got 400 in four of six configurations. After a region failover
the sink delivers again what the new leader lacks, in an order in which "the later leader wins" would put an old record over a new one.

## The rule

[Operation sets](operation-sets.md) have since replaced the way in which a join finds the versions, and the first exemption of the simulator below.

A join runs both logs in origin order, so it only has to repeat the version check: a later leader's put or delete is void if the other record's version would have refused it.
The check is one method, `DocumentRecord.accepts`, for the primary, the join and the simulator.

| Question | Chosen | Rejected |
|---|---|---|
| Order of a join | Origin order, with the check | Ordering by (version, origin) is simpler and associative, but an erasure without a version would lose to any tail |
| Where the version lives | In `_version`, with three bytes in the operation that mark it as external | A second number would need a column in rows and sealed segments |
| Lifetime of a tombstone's version | That of the index, as the tombstone's | Elasticsearch forgets it after 60 s, which is shorter than a rewind of a topic |
| A displaced lower version | No conflict entry | Every redelivery would leave one |
| During an upgrade | 503 | With 400, a sink drops the record |

## What went wrong

- A merge adds 1 to the version of a document that it replaces. That would refuse the client's next offset, so a versioned id keeps the highest version exactly.
- A delete that answered 404 has version 1, and reset the tombstone's. A record's version is now the highest of its operations.
- The simulator found, in 6 of 600 seeds, that a voided put left its source in `convoy-conflicts` when a user had deleted the document before it. Nothing would have erased that entry.
- The index of tombstones was built for each view of the memory tail, which suited merges. It now grows with the tail.

The simulator writes a topic with redeliveries and unversioned deletes into every plain index. In 600 seeds it refused 36,381 versions and voided 374 in merges, and a mutant without the rule fails.

The topic later gained `external_gte`, unversioned puts and updates, and writes before a join. That found [versions-1](bugs/versions-1-equal-version-revives-deleted-document.md) in 100 seeds, and later [versions-2](bugs/versions-2-voided-put-returns-in-second-join.md).
For an id with versions, `DocumentChecker` treats two kinds of write as optional, both by tail-recovery.md: unversioned values that a voided write replaced,
and a joiner's write that its later put or the leader's copy of it supersedes. It does not check the conflict entries of an id that has puts with and without a version.

## Cost

One client sent 300 bulks of 500 items over 50,000 ids, 5% of them deletes, to one node on four cores of an overloaded machine. Items per second in four alternating rounds:

| Convoy without versions | Convoy | OpenSearch 3.5 |
|---|---|---|
| 37,900, 40,200, 48,000, 66,800 | 44,700, 24,100, 25,700, 55,100 | 26,500, 21,600, 32,500, 50,800 |

A versioned write reads its id twice, as a document and as a record. A compacted shard stores the origins of each versioned id.
