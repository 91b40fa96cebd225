# handover-3: a drain, or a lightly loaded set, hands over to a node that has just started

Status: fixed

- **Found by** models that [measured a node's return](../idle-copies.md), once each. Kind: stall. Trigger: a node restarts while the primary of one of its sets is draining, or takes few writes.
- **How it showed.** Bulks took 6.2 s after the drain, and 1.0 s after the light set's handover. No answer was wrong.
- **Cause.** The [wait for a starting node](../cold-primaries.md#a-restarted-node) exempted a drain, the removal of the primary's copy, and a source with under 3% of the target rate.
  But a drain is not urgent, and every bulk waits for a light set too, while the catch-up takes the new primary's cores.
- **Fix.** Every handover that the reconciler requests waits, unless the primary is dead, has a full disk, or is worse than slow. A starting node also has a first phase, for 5 survey rounds and then for as long as it is busy,
  in which it gets no primary from a node with any writes. A source that is itself starting waits for a target in that phase.
- **Rejected.** The whole minute for light sets too. It would delay every drain of a small cluster after a restart, for code that keeps up.
- **Cost.** A drain can take a minute longer.
- **What remains.** A primary that gets SIGTERM nominates a successor itself, and does not know which one is starting. So a rolling restart should leave a minute between nodes.
- **Tests.** `SlowNodeDetectorTest.drainingPrimaryHandsNoWriteShardToAStartingBackup` and `restartedNodeGetsLightlyLoadedPrimariesAfterItsCatchUp`. The first replaces `drainedPrimaryDoesNotWaitForStartingBackups`, which required the old rule.
  They show the controller's choice; the stalls were not measured again.
