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
