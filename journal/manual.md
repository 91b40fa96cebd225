# The changelog, the link check and third-party notices

## The changelog

It had grown to 61 KB, most of it one item per fixed bug, with the upgrade steps scattered among them. `journal/bugs` already describes those bugs. It now has
features and upgrade steps only, each with a link to the page that holds the rule. The facts that no page had, such as the width of `_primary_term` and the
`Host` check, moved to the manual first. Fixes that only made an answer equal OpenSearch's were dropped. The former text is in the history before this file.

## Dead links

| Option | Result |
|---|---|
| lychee, or remark-validate-links | Not tried. Either is one more program to install, and the runner skips a check whose program is missing |
| 50 lines of Python in the runner (chosen) | Always runs, and needs no network. It knows only inline links, `#` headings and GitHub's rule for anchors, which is all that the manual uses |

It checks the root pages, `docs/` and the journal's index. Other journal entries describe their own time, so a renamed heading should not fail them. Its first run found no dead link.

## Third-party notices

`license-maven-plugin` lists each runtime dependency with the licenses that its POM declares. Its goal `download-licenses` would add the texts, but fetches each from its
author's site, which would make a release depend on dozens of hosts. The jars are shipped unmodified, with whatever license files they contain, and about 110 of the 248 contain none.
The list does not name code that a library bundles, such as zstd in `zstd-jni` or the relocated classes of `ratis-thirdparty-misc`.

An anchored pattern in `excludedGroups` did not match this project's own modules, and they failed the check for a missing license. The plain group id works.

## What the manual keeps

The manual and the changelog had 384 KB, and the goal was 240. A statement stayed if a user or an operator would act on it, if it is a promise or a limit, or if it specifies a format.

| Option for the rest | Result |
|---|---|
| Denser sentences | Rejected. An earlier pass had done that, and left paragraphs that only their author could read |
| Delete it, since the code has the rules | Rejected. A merge's cases or a detector's thresholds are spread over many classes, and the measured costs of components were nowhere else |
| Move it to the end of the entry of its decision (chosen) | 315 KB, with a new sizing guide and a deployment of three regions. Those sections describe 0.4.0, and will age like any entry |

The goal was missed by 75 KB. The formats take 49 KB, and the benchmark, its figures and the alert rules 33 KB. The other 36 pages would have had to lose another third, which is runbooks, reference tables and limits.

A model ran the deployment page's commands from the release archive, on nine secured nodes and MinIO on one machine, without systemd and rsyslog. It then restored a stream from a snapshot, and undeleted one.
That showed that a follower answers 503 while it copies a restored stream, and that the ahead-of-time cache works with ZGC, which the page had denied.

## A trial from the manual alone

A model that had not seen Convoy read only the README, the changelog and `docs/`. It built the archive, and deployed nine secured nodes with 768 MiB of heap and one MinIO on four
cores, without systemd, rsyslog or `train-jvm`. It compared the ids and sources of all hits in the three regions, with `max_staleness=0`. Each step ran once, with at most 2,800 events.

| Step | Result |
|---|---|
| Deployment | Every command worked. Only the addresses, ports and paths were changed |
| Undelete; restore from the repository, under the old name and under another | The expected hits in all regions. A replayed id got 409 in the restored stream |
| Switchover during forwarded writes; failback | 0.7 s and 0.4 s, and no write failed |
| SIGKILL of the leader's three nodes, twice | A follower took writes after about 15 s. Each time, 100 acknowledged events had not left the region, and were merged on its return. Ten that had been sent to both leaders were stored once |
| A snapshot that began while the leader was dark | It waited for the merge, and had that tail |
| Rotation of a key while a region was dark | The old key was refused there from the first request after its return |

No write was lost and no search was wrong. The procedures were correct, and the gaps were in monitoring:

| Finding | Change |
|---|---|
| With a whole follower region down, health was green and no alert rule matched. `ConvoyNodeDown` needs a surviving node of that cluster | The rule `ConvoyScrapeFailing`, which Prometheus then raised for a stopped region, and a sentence on the scope of health. A health check was rejected, because a rolling restart waits for green |
| The manual said to alert on the snapshots' age, but had no such rule, and did not say that the policy stops with `home` | `ConvoySnapshotOld`. It takes the minimum, because one manual snapshot on another cluster would otherwise raise it for good |
| `_cat/nodes` showed no controller and no Raft leader, and `discovered_cluster_manager` was `-`. No test read either table | Fixed. A node's presumed Raft leader is a guess while there is none, so the mark needs a catalog lease |
| A snapshot with `incomplete` reads blocked for over 100 s, where the manual said that it fails | It fails after three attempts of 60 s, as the manual now says |
| No procedure rotated a key. The name must change, and with it the user name of basic authentication | Added |
| The credentials for `/_failover/writable` and `/metrics` had to be guessed | Added |
| A switchover's response lists `unreconciled_shards` beside `"incomplete": false`. `_ccr/auto_follow` names the first leader for good. Seeds come back as one string. A dark cluster's clock offset lasts a minute | Documented |
| A follower that downloads a restored stream answers that "the history that it needs is gone", and the leader's backups log `abstention` | The manual quotes the answer. The state is the same as after an expired lease |

Three confusing messages remain. A follower's 403 for the deletion of a stream names its first backing index. A new leader logs that even its live members "grant no lease", before it has
asked them. A forwarded write to a dead leader quotes Netty's exception.

The additions replaced examples and rows that repeated other pages, so the size stays at 315 KB. The pages that the trial used had no section that an operator could do without.
