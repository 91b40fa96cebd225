# revival-1: after `_trust_local_log`, two empty controllers can elect an empty log

Status: fixed

- **Found by** a model's reading, in search of the cause of [revival-2](revival-2-delta-taken-for-snapshot.md). The fix of [operator-4](operator-4-trust-local-log-splits-state.md)
  caused it, and no release had it.
- **Kind.** Lost data. Trigger: the revived leader stalls after its first message, and before the others have copied its log.
- **How it showed.** It was not seen on real processes. The guard's code admitted an empty candidate.
- **Cause.** A controller that joined a revival forgot every requirement on a candidate's log, including that it is not empty.
- **Fix.** It now requires the last entry of the revived log.
- **Same mistake.** `VoteGuard.discardPeerLogs` is the only method that lowers the requirement.
- **Cost.** None.
- **Test.** `VoteGuardTest.emptyControllerThatJoinsARevivalSupportsNoEmptyCandidate` and `RaftPeerGuardTest`.
