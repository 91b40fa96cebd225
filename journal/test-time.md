# Test time

## Problem

`.ci/run` took 46 to 65 minutes on 32 cores, and `bin/test` had never finished on two. Maven ran the modules one after another, each
with its own small parallelism, and the scripts came last. Samples put the whole at about 31,000 CPU seconds: 16,000 for 229 scripts,
11,000 for the system tests, 3,100 for the simulator, and over 500 each for the build and the unit tests. That is 16 minutes of 32
saturated cores, and fault tests need slack. So scheduling alone could not reach 20 minutes.

## Changes, each by itself

All figures are from two to six cores of a 32-core machine whose load average was 20 to 170. So CPU seconds are reliable and wall times are not.

| Change | Before | After | Basis |
|---|---|---|---|
| C1 only, for the script of oracle-4 | 26.2, 26.6, 26.2 CPU s | 16.9, 16.4, 17.4 | Measured alternately |
| AOT caches on top of C1 | as above | 9.5, 9.2 | The same runs. The first gave 18.7, while the caches were still being trained |
| Both, for access-4 and seeds-2 | 61, 120 CPU s | 23, 47 | Measured once |
| Both, for one `convoy local` command | 2.5 to 3.6 CPU s | 1.1 to 1.4 | Measured, five commands each |
| No JVM for `partition`, `heal`, `pause` and `resume` | 1.1 CPU s each | 0 | About 190 call sites, so at least 200 CPU s; calculated |
| Releases built once for all checkouts | 41 to 54 CPU s for each of three, in every run | 0 | Measured once |
| Linters beside the tests, on a copy of the sources | 525 CPU s before the last module's tests | A build of 77 CPU s, 55 s on six cores | Measured once |
| One queue | 6 clusters, or 10 scripts, or one module at a time | 75% of the cores from start to end | Not measured by itself |

Training the caches costs 29 to 39 s. The system tests had caches before, and now share those of the scripts.

The quick subset took 12:04 from a fresh clone on two cores, with a filled Maven repository: 1:34 to build and train, and 955 CPU s
of tests. Seven more slow classes were then taken out, because that left too little margin.

## Decisions

- **The JUnit Platform launcher, not Surefire.** Surefire starts a module's tests only after those of its dependencies, and knows nothing of
  scripts or weights. Maven once per class would add its own start to each of 220 jobs.
- **One JVM per package of unit tests,** which spreads the warm-up over several classes, and one per cluster test, whose JVM is cheap beside its nodes.
- **A copy of the jars for each build.** A cache must never meet other jars. The copy also stops `bin/convoy` from rebuilding in the middle of a run.
- **A launcher script, not `CONVOY_JAVA_OPTS`.** The variable would give the new release's cache to old releases, and scripts overwrite it.
- **Faults keep their delay.** Scripts were written for a command that acts after a JVM has started, in which time writes replicate.
  They now sleep for the difference, to 1.5 s, which costs no CPU. `CommandLineTest` still runs the `local` commands themselves.
- **A table and a measurement.** Cluster tests use 0.4 to 2.5 cores, and a table from a busy machine understates that. So admission also stops above 75% of
  measured utilization. The mean over some seconds counts too, or each dip would admit more jobs.
- **One session per foreground job.** Where Linux divides the CPU by session, all load generators together would get the share of one node.
- **`PlacementGroupsTest` stays as it is.** It takes 191 CPU s. In a 60 s profile, 82% were in the week of hourly rollovers of 400 streams, on
  two real controllers. Rollovers took 28%, mirroring 29% and rebalancing 12%, with no hot spot. It now runs at low priority, off the critical path.
- **`ControllerRepairTest` (174 s), `DataNodeTest` (100 s) and `MetadataNodeTest` (76 s)** mostly wait for timers, so they overlap with other jobs.

## What failed

- The first discovery listed test methods, and so silently dropped the 63 tests of three `@ParameterizedClass` classes, whose methods appear only
  during execution. Discovery now takes every leaf, and is compared with the source files.
- The first direct partition sent `one_way` for `oneWay`. The emulator ignored the unknown field and blocked both directions. The script of record-1 showed it.
- One default cost for all new jobs rated a nine-node test like a single node. A new job now gets the load of the closest names.
- Moving a directory with its caches makes `Installation.findRoot` fail, because cached classes then have no code source. The path is part of the copy's key.

## The table of costs

`costs.tsv` is from a whole run beside other load, which took 36 minutes, with the mutants' times scaled down by hand. `bin/test --all --update-costs` on an idle machine replaces it.
With that table, `.ci/run` took 22.6 minutes on 32 cores at a494ba4b: 1.5 for the installation and the build, and 21.0 for 514 jobs and 33,200 CPU seconds. That is 17.3 minutes of
32 busy cores, so 20 minutes need less work, and not only a better order. The mutants end last, and `LeadershipMutationTest` alone takes about 2,200 CPU seconds.

## Review of the runner

A model reviewer that did not write the runner ran `bin/test-cases --commit` once for each script, on four cores of a machine with a load average of 140 to 210.
Samples of `/proc` showed C1 and the mapped AOT caches of that commit's copy in the nodes. The script of residual-29 starts on the plain 034bf420 by design.
All 22 scripts below, 11 of them racy, reported a violation at the first attempt. Each passed with `--control` on the same commit and launcher.

| Bug | Racy | Commit | Violation |
|---|---|---|---|
| access-1 | Yes | 034bf420 | The revoked key deleted 6 of 20 documents |
| access-2 | Yes | 034bf420 | The key changed 6 of 6 forbidden documents |
| access-4 | Yes | 034bf420 | 52 of 56 documents remain |
| answers-1 | Yes | 034bf420 | 115 of 120 rejected documents added a field |
| residual-34 | Yes | 034bf420 | 118 of 120 did |
| sealing-1 | Yes | 034bf420 | `pending` was false after the delete |
| successor-1 | Yes | 034bf420 | 404, with 1,980 of 2,000 matches left |
| trace-7 | Yes | 034bf420 | A backup counted 5 deleted documents |
| trace-8 | Yes | 034bf420 | 28 of 172 searches showed the deleted event |
| writes-11 | Yes | 034bf420 | 8 requests got no response |
| oracle-2 | No | 034bf420 | 9 of 9 searches were wrong |
| oracle-4 | No | 034bf420 | `BST` and `IST` were read as UTC |
| successor-2 | Yes | 43a9ebe2 | The index got 404 |
| garbage-4 | No | 43a9ebe2 | An object kept the erased document |
| horizon-1 | No | 43a9ebe2 | The tail was lost |
| identity-2 | No | 43a9ebe2 | The partner discarded two documents |
| joins-7 | No | 43a9ebe2 | No region found the document |
| record-4 | No | 43a9ebe2 | Version 2 instead of 1 |
| residual-29 | No | 43a9ebe2 | The replay stored a second copy |
| restore-1, two scripts | No | 43a9ebe2 | A deleted event returned; a put was lost |
| seeds-2 | No | 43a9ebe2 | Three deleted documents returned |

Two more runs do not count. The racy deferral-2 passed on 43a9ebe2, which already has its first fix. oracle-1 failed on 034bf420, but before its trigger.
With `--commit`, only `VIOLATION` shows a bug: a script that uses a newer request also fails, with a setup error.

| Compared at 60a32484 | Result |
|---|---|
| The former `bin/test-cases` | The same 240 scripts |
| A dry run of Surefire | Its 1,407 methods are among the runner's 1,719 entries. A dry run omits parameterized tests |
| The 1,735 annotated methods of the sources | Each name is listed, or belongs to a benchmark, a recorder or one of the three parameterized classes |

Reading found no way to drop a test or to hide a violation. Two gaps are as before. A missing program skips its tests, also under `.ci/run`.
A script passes after up to two setup errors, although a timeout can be a liveness bug; only its progress line shows the attempt.

## The rules of the runner

A run fails if a class named `*Test` has no test, or if a discovered test reports no result.

| Topic | Rule |
|---|---|
| Jobs | One process for each package of unit tests, simulator class, script, and system test with its own cluster. Classes that share a cluster are one job |
| Order | Longest first, by `costs.tsv`. A job that is not listed gets the cost of the closest names. `bin/test --all --update-costs` rewrites the table, and every run leaves a copy among the logs |
| Admission | Jobs that depend on time fill 75% of the cores in the CPU affinity or the cgroup quota, both by the table and as measured. The linters and the tests of `model`, `protocol` and `simulation` use the rest at a low priority. All together fill at most 70% of the memory. `--jobs N` limits their number |
| JVMs | Cluster processes run from a copy of the jars, with C1 only and, from three cluster jobs on, ahead-of-time caches. Earlier releases, and the scripts in `memory`, `overload` and `stalls`, run with the product's options |
| Ports | Each script reserves 300 free ports, from `--base-port` (10000) up |
| Earlier releases | `bin/build-release` builds each from the Git history once, into `~/.cache/convoy/releases` or `CONVOY_RELEASE_CACHE` |
| Cleanup | On Linux, the processes that a job leaves behind are killed |
