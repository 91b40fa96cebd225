# crash-7: a restarted controller whose file lists only itself follows the Raft leader, but never joins the cluster

Status: fixed

- **Found by** a model, when it ran the script of [crash-1](crash-1-crash-while-adding-controller.md) with `--control`. Kind: hang. Trigger: a restart of the first controller after others were added, before its file lists them.
- **How it showed.** Both controllers had the same log and no `problem`. The first answered every request with "has not reached a majority of the controllers", and its shard copies stayed down.
- **Cause.** Raft learned the leader's address from its messages. The node's heartbeats, by which it finds the leader, started for a new address only when a state arrived.
- **Fix.** A message from the Raft leader starts them too. With three controllers the poll also lacked the follower's address, which now comes from its heartbeats.
- **Test.** `ControllerRepairTest.controllerThatListsOnlyItselfRegistersWithTheLeaderThatItFollows`.
