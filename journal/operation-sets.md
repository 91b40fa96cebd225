# Operation sets

## Problem

A record stored the result of its operations, and the join guessed their versions back by adding 1. That voided valid writes ([promise-6](bugs/promise-6-noop-update-voids-next-version.md),
[promise-9](bugs/promise-9-hidden-index-erasure-voids-put.md), [known-15](bugs/known-15-valid-external-version-is-voided.md)), and could not undo a voided one
([known-16](bugs/known-16-voided-put-drops-unversioned-write.md)). The simulator's versions were 1,000 apart, which hid every error of 1.

## The rule

A record of a plain index carries a set of operations, each with its origin, kind and acknowledged version. `VersionJoin` takes the union, and checks each external version against the earlier
operations. An executable model of this rule had no violation in 11.6 million histories of up to five operations and three leaders. The code differs from that model in three points.

| Point | Model | Code | Reason |
|---|---|---|---|
| A repetition after a versioned delete and another write | Refused | Accepted | One leader accepts it, as 0.4.0 did |
| The version after a put, and a change by a leader that lacked it | That of the put, and the primary consults the set | Plus 1 | The primary keeps its one comparison, and answers as one leader would have. The set has only acknowledged versions, so this voids nothing |
| A refusal | Computed at each join | Stored | The refused values can go at once, and a repeated join cannot reverse it |

## Where the set lives

| Option | Verdict |
|---|---|
| In each client operation | A write would copy the values that it replaces |
| The primary refuses a versioned write over unversioned values while a tail is outstanding | A sink would stall for as long as a region is down |
| The fold builds it for a merge, by following the documents that versioned writes replaced | Chosen. A write reads and logs what it did before |

The result of a join stores the set after its origins, unless those imply it. Every earlier release ignores the rest of that section, so the rule works at feature level 4 and on logs of 0.4.0.
Only sealed files need level 5. They keep a set only if it has a refused operation: a hidden index offers that again at each promotion, and the refusing update's version would be gone.
Below level 5 such a put can therefore take effect after a compaction. The update then gets a conflict entry.

## Replaced values

Values are never sealed, so that a compaction erases them as before. While an index is `incomplete`, a compaction first scans the headers for a versioned write over unversioned values, and waits if it finds one.
Waiting for every versioned write would stop the compaction of each sink's index during an outage. A join that stores values also replaces a document, an empty one if need be, because erasure counts only those.

Values with an external version are needed only if the updates of a third leader, which lacked them, refuse their successor. A join keeps them only while such a leader is outstanding, and no compaction waits for them.
If the set shows that a refusal would expose erased values, the write stays in effect, and what it displaces gets a conflict entry.

## What went wrong

`RandomVersionJoinTest` found both within 600 seeds.

- The set drops a versioned delete for a later one of its branch. A side that had only the first then kept it as its last delete, although the second was refused.
- A stale delete hid a value, and a third tail refused the delete and displaced the value in one step. No side showed the value, so it got no entry. The join now also compares what a refusal restores.

One such case remains. If a later write without a version replaces the value before the third tail arrives, it has no entry: at that time an acknowledged delete followed it.

## Evidence

The simulator's versions are now adjacent. It checks the document, the version and the conflict entries of each versioned id, and runs the erasure in hidden indices. Each rule was reverted in turn, with seeds that fail whole regions.

| Mutant | Simulator | Otherwise detected by |
|---|---|---|
| A join adds 1 for an update | Seed 20 | |
| A refusal restores no values | Seed 20 | |
| A record has no set | Seed 20 | |
| A refused put gets no conflict entry | Seed 20 | |
| The version does not rise after a change that lacked the put | Seed 20 | |
| A noop is a change | Seed 385 | |
| A repetition undoes a change | Seed 40, once the topic redelivered a key after a user's write; none of 250 before | |
| A join logs nothing unless the origins change | Seed 40 | |
| A join logs no operation that leaves the document and the version unchanged | None of 400, but a script of `VersionScripts` | `VersionedMergeTest` |
| A join keeps no versioned values for a third leader | None of 250, but a script of `VersionScripts` | `VersionedMergeTest` |
| A versioned delete erases before the index is complete | A script of `VersionScripts` | |
| An erasure adds 1 | None of 400, nor a script that repeats the join after a switchover | `RandomVersionJoinTest`, `ReplacedValuesTest` |
| An erasure does not wait for the join | None of 250. In the script, the wait for a complete index hides it | `ErasureBeforeJoinTest` |

`MergeMutationTest` keeps nine of them. The simulator's records keep their values through a compaction and its documents are flat, so only unit tests and scripts cover the compaction's wait and promise-8.

Two runs of 240 s on three real regions, with failovers, double failovers, switchovers and forced promotions, merged 15,000 ids in the first and about as many in the second. Each matched a replay of the clients'
record under this rule. Four conflict entries outlived a `_delete_by_query`: each was of a refused put whose id had no document, which the manual now mentions.

Adjacent versions and these sweeps showed three errors of the checker. It counted a write that was ordered after a forgotten branch at both of its origins. It checked a joiner's version at the time of the write
instead of the adoption. And it forbade the entry of a put that ties with a user's delete.
