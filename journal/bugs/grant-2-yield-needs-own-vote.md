# grant-2: a leader with a hung Raft log yields although no successor can be elected without its vote

Status: fixed

- **Found by** a model tester of the fix for [takeover-5](takeover-5-leader-that-cannot-write-keeps-lease.md), which caused it. Kind: no region takes writes. It took one dead region and a hung disk under the leader's controllers.
- **How it showed.** West was dead, and the fsyncs of home's Raft log hung. Home's data node worked, but its writes ended after about 45 s, and no region acknowledged one in the next 60 s. Release 0.4.0 kept writing.
- **Cause.** `WriteAbility` counted the leader's own vote towards the successor's majority, but a vote needs a commit. The remainder of the leader's own grant then stopped the agent, so the yield never timed out.
- **Fix.** A leader that waits for a commit yields only if the other members that answer are a majority by themselves.
- **Script.** `system-tests/cases/controllers/grant_2_yield_needs_own_vote.py`
