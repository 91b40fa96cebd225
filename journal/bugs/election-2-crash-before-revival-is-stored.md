# election-2: a winner that crashes before it has stored its revival splits the controllers' state

Status: fixed

- **Found by** a model's reading of the fix of [ratis-4](ratis-4-revival-after-failed-write-has-wrong-base.md), and then reproduced. Kind: outage. Trigger: a crash just
  after the election that follows `_trust_local_log`. 034bf420 needs no crash: [operator-4](operator-4-trust-local-log-splits-state.md).
- **How it shows.** A controller that returns with the lost changes keeps its snapshot. Once another controller is down, a catalog change gets 503.
- **Cause.** Ratis appends an entry of the new term before the revival is stored. After the crash, that entry makes the shorter log win an ordinary election, which
  records no revival.
- **Fix.** A candidate stores the proposed revival before Ratis sees a trusted vote. If its log later ends in the proposal's term, it has won that term, and begins the
  revival before it asks for another vote. It deletes the proposal before it takes a message from another leader of that term or a later one.
- **Cost.** The file `raft/proposed-revival`. After such a crash the operator may have to repeat the call.
- **Tests.** `system-tests/cases/operator/election_2_crash_before_revival_is_stored.py`, and `RaftPeerGuardTest`.
- **A race in the script.** It once failed with R's files in place and a working cluster. It had killed S once the status showed the new term's entry, which can still be in memory.
  Removing that entry from S's log gave the same result in 3 of 3 runs, and all three controllers then had the 30 changes, so R had nothing to abandon. The failed run's files were not kept. The script now waits until the entry is in the file.
