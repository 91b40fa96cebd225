# known-21: a group's leader claims completeness beside a member that lacks the group

Status: fixed

- **Found by** a model that read the limit of [group-1](group-1-new-group-hides-promoted-member.md), and shown on real processes. Kind: wrong answer.
- **Trigger.** The leader and one member have the group. The third cluster lacks it, is cut off, and is promoted, for which it needs no vote.
- **How it showed.** The leader answered `max_staleness=0` without the promoted cluster's writes.
- **Cause.** A majority's grants vouched for every member, which holds only for members that need a majority themselves.
- **Fix.** A cluster records `may_lack_group` for each member when it gets the group, and whenever that member's message has other members or none. A response with the same group clears it. Until then the leader's reads also need that member's own grant, as without a group.
  `GET /_failover` lists them in `members_without_group`.
- **Rejected.** Refusing the promotion: the member may never have heard of the group. Stopping the leader's writes too: one dark follower would then stop them during every setup.
- **Cost.** If a member goes dark before it has the group, reads are `incomplete` until it returns or `accept_loss`, as they would have been before the group.
- **What remains.** Both clusters take writes until they meet ([known-4](known-4-two-clusters-both-write.md)). A member whose group an operator deletes while it is cut off is like a forced one ([journal-14](journal-14-reads-claim-to-be-complete-after-restores-force.md)).
- **Test.** `MembershipWithoutGroupTest.majorityDoesNotVouchForAMemberThatLacksTheGroup` and `system-tests/cases/journal/known_21_promotion_before_the_group.py`.

## Review

A model that had not written the argument tried to refute it. What remains stands, by reading: it is known-4 or journal-14.
