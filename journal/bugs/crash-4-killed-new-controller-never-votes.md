# crash-4: if the second controller is killed while it is added, the cluster never has a Raft leader again

Status: fixed

- **Found by** a model tester of crashes, on real processes. Kind: hang. Trigger: a SIGKILL between the joint and the final configuration entry.
- **How it showed.** No leader and no `problem`. Neither restarts nor `_trust_local_log` helped.
- **Cause.** Ratis lets a server that is not in both halves of its configuration vote only after a leader's message. The first controller needed that vote.
- **Fix.** When such a server is asked for its vote, `RaftElections` first passes it a heartbeat in its current term, without entries or a commit. Ratis then decides and stores the vote as usual.
- **Same mistake.** A new controller that was killed or cut off before the joint entry. If it has only a snapshot, Ratis knew no member to vote for, so it now gets the stored members as its bootstrap configuration.
- **Rejected.** *Granting the vote outside Ratis.* Its term and vote in memory would not know of it.
- **Test.** `RaftRpcTest.memberThatIsBeingAddedVotesAfterARestart`, and `system-tests/cases/controllers/crash_4_killed_new_controller_never_votes.py`.
