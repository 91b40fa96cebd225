# durability-4: a Raft entry that a restart finds in the page cache is committed without an fsync

Status: fixed

- **Found by** a model tester of durability, on XFS. Kind: crash. Trigger: a kill between the write and the fsync of an entry, and a later power loss.
- **How it showed.** The closed segment lacked its last entry, and the node exited with `Found a gap between logs`.
- **Cause.** Ratis takes whatever it reads at its start for durable.
- **Fix.** `RaftRecovery.repairFiles` writes the entries after `raft/synced` again and syncs them, with the snapshots and the directories. Writing them again also covers pages that a failed fsync has left clean; no test shows that.
- **Cost.** About seven fsyncs per start.
- **Test.** `system-tests/cases/controllers/durability_4_recovered_raft_entry_not_synced.py`.
