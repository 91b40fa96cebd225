# group-1: putting a failover group makes reads complete although a member was promoted before it

Status: fixed

- **Found by** the simulator, with seed 110000641 of `--local` at 7c4828c5. It was not run on real processes. Kind: wrong answer.
- **Trigger.** Without a group, a follower that is cut off is promoted and takes writes. The old leader and the third cluster then get a group of all three.
- **How it showed.** The old leader cleared `incomplete`, and a read with `max_staleness` lacked the promoted cluster's writes.
- **Cause.** In a group a majority's grants prove that no other leader has written, because that leader would have needed a majority too. One that was promoted before the group needed none.
- **Fix.** A leader that is `incomplete` when it gets a group trusts no grant until every member has reported again, or its loss is accepted.
- **Rejected.** Doing that on a complete leader too. Every setup would be `incomplete` for one round of reports, although each member has just granted a read lease.
- **Limit.** A member can be promoted without a vote until it has the group itself ([known-21](known-21-promotion-before-the-group.md)).
- **Test.** `MembershipWithoutGroupTest.groupDoesNotHideAMemberThatWasPromotedBeforeIt`
