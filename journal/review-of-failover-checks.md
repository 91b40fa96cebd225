# Review of the checks that changed with the fixes of takeovers and placement

A model that had written none of them read these changes.

| Check | Verdict |
|---|---|
| `drainedPrimaryDoesNotWaitForStartingBackups` | It required the rule that [handover-3](bugs/handover-3-drain-hands-over-to-starting-node.md) reverses. Its two successors require the wait, its end, and no wait for a throttled primary. Accepted |
| `StandbyConnectionsTest` | As strict. Each voter is still connected once and not early. Other nodes are now allowed, and a new test fixes their order and pace |
| The script of operations-2 | Stricter: `promtool` evaluates the rule, instead of a search for `absent(`. It is skipped without that program, which `.ci/run` installs |
| The scripts of lead-17, limit-10 and operations-4, and `RestoresTest` | Stricter |
| `LeadershipMutationTest`, the simulator's `FailoverHost` and `ControllerProcess`, `BurstDetectorTest`, the runner, `check_power_loss.py`, `check_answers.py`, `check_generations.py`, and tests that only follow a constructor | As strict. `check_power_loss.py` draws the same faults from a seed with up to three nodes |
| `DocumentChecker` and `RandomVersionJoinTest` | Stricter: an earlier version excuses only a put that it refuses |
| `OwnGrantTest` | The first fix of [grant-1](bugs/grant-1-slow-commits-store-every-remainder.md) dropped four tests. They are restored |

## The merged check of recorded requests

Each rule of both former checkers has a counterpart. A run with three regions of three nodes found all 46 planted errors, and [order-1](bugs/order-1-create-passes-item-of-unknown-generation.md).
The [listed relaxations](recorded-check.md#weaker-than-one-of-them) follow the manual or only change the load, with one exception. Two more were not listed.
All three are [corrected](recorded-check.md#changes-of-the-leader-and-idle-minutes), each with a planted error. Another model [read the corrections](review-of-checks-after-the-takeover-fixes.md).

| Relaxation | Why it mattered | Correction |
|---|---|---|
| An unplanned change of the leader counts as a failover | A healthy leader that loses its lease passes, even with `--faults none`. Such a window has no `first_heal`, so neither `two_leaders` nor `takeover` is checked in it | `leader_change` reports it unless a fault explains it, and `two_leaders` covers such a window. `takeover` still does not |
| The minimum of 100 writes a minute skips the last partial minute | A run of under a minute needs only 5 writes between barriers | The last 60 s of the load are an interval of their own |
| That minimum counts all workloads together | It held for each process's contended ids. Those can now all fail while other workloads write | `idle_registers` requires it of the workload `register` |
