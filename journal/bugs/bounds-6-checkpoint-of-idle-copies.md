# bounds-6: a power loss after a checkpoint that reuses the log entries of idle copies

Status: dismissed

- **Suspected by** a model tester, who read that `IdleGroup` repeats its members' encoded log ends in later checkpoints.
- **Why it holds.** A copy becomes idle only with an empty window, and any event removes it from its group, which drops the encoded entries. The group also keeps the ends that its members had yet to flush, so `LogRetention` still waits for them.
- **Tried.** `check_power_loss.py --disk xfs --idle-streams 60` cuts the power as the log creates, renames or deletes a segment. With three nodes and a store, and with one node, 31 power losses lost none of 2.3 million acknowledged writes.
