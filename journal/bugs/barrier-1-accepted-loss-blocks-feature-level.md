# barrier-1: after a restart, a lost follower outside the group holds the feature level back again

Status: fixed

- **Found by** a model tester of runbook-1's fix, which introduced it. Kind: an upgrade waits for the operator. No data is lost and no answer is wrong.
- **Promise.** The exclusion by `accept_loss` "outlasts restarts and promotions, so one call is enough" (failover.md).
- **How it showed.** A follower outside the failover group was gone, and its loss was accepted. After a restart of the leader cluster, `waiting_for` named that follower again.
- **Cause.** `MemberReports.acceptLoss` excluded only grantors. For other followers, `Upgrades.listAwaitedMembers` read `loss_accepted`,
  which `Completeness.markIncomplete` clears at a boot or promotion.
- **Fix.** `accept_loss` excludes every member. A follower outside the group never grants, so `CompletenessMonitor` ends its exclusion once it answers.
- **Upgrade step.** Earlier releases did not record such a follower's loss, so their data does not tell it from a dark follower. The call must be repeated once on an
  upgraded leader. The script used to accept the loss under 034bf420, and now does so under the new code.
- **Rejected.** Ignoring dark followers would raise the level while one still runs the previous release. Excluding only those whose report is outstanding misses one that has died since its last report.
- **Cost.** None.
- **Test.** `FailoverAgentTest.acceptedLossExcludesAFollowerOutsideTheGroupOnlyWhileItIsSilent`
- **Script.** `system-tests/cases/operator/barrier_1_accepted_loss_blocks_feature_level.py`
