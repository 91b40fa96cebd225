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

The first `costs.tsv` has measured rows for the unit tests and a part of the system tests and scripts. The rows of the mutants, `SimulationTest` and
`lint.java` are estimates. `bin/test --all --update-costs` on an idle machine replaces them.
