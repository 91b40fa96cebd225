# late-1: a retry outlives the deletion of its event if its leader returns after `accept_loss`

Status: suspected

- **Found by** one seed of `--freeze`, which failed `DOCUMENTS_ARE_SEQUENTIAL`.
- **Trace.** One leader stores an event, a second its retry, and a third deletes the first copy. The second one's loss is accepted, and it returns.
  The removal of duplicates runs 3 s before its epoch is proven, so `EventCopy.judgeOrder` keeps the retry.
- **Why it is listed.** tail-recovery.md allows both copies to stay after `accept_loss`, and the checker does not. The records could decide the pair once the proof has arrived.
- **Not built.** The verdict could be `UNDECIDED` while such a leader hands over its tails. That wait must end for a restored cluster, which never proves its epoch.
