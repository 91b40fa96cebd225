# identity-6: a former leader that begins an epoch before it has reported loses the tail of a deleted index

Status: fixed

- **Found by** a model's reading, as the remainder of [identity-5](identity-5-report-releases-retained-copies.md), and shown on real processes. Kind: lost data.
- **Trigger.** An isolated leader deletes an index, and its successor writes in it. The former leader is promoted again before it has reported to that successor.
- **How it showed.** The index was adopted again, without the former leader's last writes.
- **Cause.** `Leadership.promote` released the retained copies, and so did the adoption of their UUID.
- **Fix.** At feature level 4 the copies outlast a promotion, until every member has reported. The adoption of the same copy revives the retained entry with its placements, fields and time ranges.
  It has the pending deletion that any such adoption gets, so the files go if no later write exists. An unfollowed or offered copy still replaces the files, as [overlap-3](overlap-3-adoption-revives-retained-copies.md) requires.
- **Trap.** The first version did not count a revived index as adopted, so it got no retention hold. Seed 430 of `--catalogs --local` showed that.
- **Cost.** After a promotion the copies use disk until the last member reports, within the [usual bounds](../limits-of-index-identity.md).
- **Rejected.** Refusing that promotion: an election or a restore also begins an epoch, and neither can wait for a dark member.
- **Tests.** `RetainedDeletionsTest.authorThatLeadsAgainKeepsItsCopiesUntilTheDeletionIsChecked`, `authorThatLeadsAgainRevivesAGenerationInItsStream`, and `system-tests/cases/catalog/identity_6_promotion_releases_retained_copies.py`
