# liveness-2: a leader without a group takes no writes after a switchover that its target abandons

Status: fixed

- **Found by** the simulator, with seeds 96006313, 97001285 and 97002918 of `--local`. Kind: outage. It was not run on real processes.
- **How it showed.** The leader has voted for the target of a switchover, the target never begins its epoch, and nobody repeats the promotion. Writes stop for good.
- **Cause.** A promotion lives in the memory of the target's controller, which failed over in all three seeds. By reading, an unfollow between the vote and its answer, or the promotion's
  timeout, ends it in the same way. The leader could not tell whether its successor led, and waited for an operator.
- **Fix.** A vote expires after one read lease. If the target answers a later request from the old epoch, it can no longer use that vote, and the leader begins a higher epoch (`ElectionTimer`).
- **Cost.** None. Writes resume 8 s after the vote. A target that stays dark may lead, so that case still needs an operator.
- **Rejected.** Making the simulated operator repeat the promotion: a failed maintenance call must not leave two healthy clusters without a leader. Storing the promotion in the target's metadata covers no refusal.
- **Test.** `MembershipWithoutGroupTest.leaderResumesOnceTheCandidateOfItsExpiredVoteAnswers`
