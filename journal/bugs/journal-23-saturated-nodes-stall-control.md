# journal-23: saturated nodes stall the control plane

Status: fixed

- **Found by** a model tester at commit 034bf420, by reading [a run](../scale.md) in which 400 rollovers took 25 to 31 s and many got 503.
- **How it showed.** At [three times the capacity](../sustained-overload.md), with controllers on the data nodes, 238 of 400 rollovers got 503.
- **Cause, fix and cost.** Those of [overload-2](overload-2-overload-causes-election-storm.md): the Raft leader changed every few seconds.
  All 400 now succeed. They still take 18 s on the saturated cores.
- **Test.** `system-tests/cases/overload/sustained_overload.py --rollover`, which CI does not run.
