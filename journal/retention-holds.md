# A merge never starts a deletion

## Problem

A merge used to shorten a retention if a user had asked for that for this data. `MergedRetention` inferred the request from marks, entry origins and tombstones.
Each sweep of the simulator found another history that it misjudged, and each fix added a case. The last two were [classifier-2](bugs/classifier-2-second-merge-step-leaves-shorter-retention.md)
and [hold-1](bugs/hold-1-merged-policy-binds-to-missing-name.md). A wrong guess deletes data, whereas asking again costs one request.

## Decision

`DisputedRetention` holds an index if either catalog would keep it longer than the merged one, or if it missed a template that names another policy.
That cut `MergedRetention` from 356 to 140 lines. The new classes have 259.

| Option | Result |
|---|---|
| A flag in `IndexInfo` | A node of level 3 ignores it and deletes the index, so the old cases would have had to stay below level 4. It also needs its own rules for mirroring and merging |
| Move the index to a copy of its former policy, as mirroring does | Safe, but a user's shortening would silently not apply, and health would be green |
| **Prefix the policy name with `_held:`** | Chosen. No policy can have that name, so every release keeps the index and reports it. The setting is already mirrored and merged, and the longer policy already wins |
| Hold every index that one side lacks, whenever any template or policy differs | After an outage of days, one unrelated change would hold every new generation of 400 streams. Only differences that reach the index count |

## Cost

- A shortening that reaches the leader through a merge, or that an adopted index never saw, must be repeated. Until then the disks fill, and health is yellow.
- A release that the next leader lacks arrives through a merge too, so the index is held again.
- While a merge is deferred and retried, an index can be held again after its release.
- While a controller of level 3 leads, a held write index does not roll over by its policy, and only naming a policy releases it.

## What stayed

The copies of policies and templates still protect future indices, which a hold cannot name. `DisplacedTemplates` stays too: once a template has lost a merge,
no later pair of catalogs differs in it.

## Checks

`RetentionChecker.checkNoDeletionStarts` has no exemption: a step without a user's command shortens no retention. `checkHolds` requires that exactly the documented requests release a hold.
The first version passed 20,000 seeds of `--catalogs`, and failed three of 20,000 with `--local`. In those, the other cluster had deleted the stream, so its marks covered generations that
its users no longer had. A tombstone now makes an index count as unknown. Then those 20,000 passed.

Of 40,000 further seeds, one found [hold-2](bugs/hold-2-override-undoes-longer-policy.md). Seed 92001220 of the default mode, at 228c767e, was an error of the checker. A stream had lost its template, so its
next generation inherited the hold, and the checker took that for a template's unlimited retention. It now compares with the held policy. The inheritance stays, because the write index is then the only record of the policy.

## Policies of two clusters

A merge holds an index if:

- the index had a longer retention in the cluster that held it. No policy, or a missing one, is the longest;
- the other cluster had made a change to its policy or policy name that would keep it longer, and that change lost the merge;
- it was created from a template while the other cluster had one that names another policy, unless a user has named its policy since.

These cases copy a policy or a template, and each logs a warning.

| Case | Result |
|---|---|
| The leader's policy or component template, new or changed, would shorten the retention of a follower's local data | The local indices and templates move to a copy of their former policy, `NAME-local-NUMBER`. If that was missing, the copy is the new one without its `delete` phase |
| The leader's index template would do so for a local stream's later generations | A copy of that template, `STREAM-local-NUMBER`, matches only this stream, has the highest priority and names the former policy. Delete it to let the leader's apply |
| Two leaders each created or changed a policy of one name, or one of them had local data before its promotion | The later leader's policy gets the name. Streams and templates that did not have this policy in its author's cluster keep their retention through the same copies, and existing indices are [held](../docs/lifecycle.md#holds) |
| At an upgrade from 0.2.0, local data names the leader's policy although a longer `NAME-local-NUMBER` exists | It moves to a copy of the longer one |
| A promoted follower's local template or policy matches what it followed | The followed streams and indices keep their retention through the same copies |
| Two plain indices are merged | The result has the longer policy, or is held |
| A cluster with data joins a group | Its own policies stay local. Its adopted indices that name one are kept until you create that policy on the leader or name another |
