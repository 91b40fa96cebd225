# late-1: a retry outlives the deletion of its event if its leader returns after `accept_loss`

Status: fixed

- **Found by** one seed of `--freeze`, which failed `DOCUMENTS_ARE_SEQUENTIAL`. Kind: wrong answer. Trigger: several faults.
- **Trace.** One leader stores an event, a second its retry, and a third deletes the first copy. The second one's loss is accepted, and it returns.
  The removal of duplicates runs 3 s before its epoch is proven, so `EventCopy.judgeOrder` keeps the retry. Nothing judged the pair again.
- **Fix.** Two rules, because each covers what the other cannot.
  - A pair stays undecided, and its index flagged, while that leader hands its tails over. A restored cluster has another UUID and is not awaited, and another `accept_loss` ends the wait.
  - The proof of an epoch whose loss was accepted schedules a check of every generation. That finds the pairs that were judged while the leader was dark, as when a third cluster brought the retry.
- **Cost.** That check unfreezes every generation, as `accept_loss` itself does.
- **Tests.** `DuplicateRemovalTest.retryOfADeletedEventAwaitsTheProofOfALeaderThatReturnsAfterItsAcceptedLoss` and `TailSourcesTest.proofRepeatsTheCheckOnlyAfterAnAcceptedLoss`.
