# design-3: a member that skips an index lets the leader drop that index's retained copies

Status: fixed

- **Found by** a model's design review, and reproduced by a model tester. Kind: lost data.
- **Promise.** The copies of a deleted index stay until the possible successors know of the deletion (catalog.md).
- **How it shows.** One member lacks the group and skips the index, and the other is cut off. The leader acknowledges a document, and the deletion of its index gets 503. The leader dies, and
  the second member is promoted with `force` and writes to the index. That stays without the document.
- **Cause.** `RetainedDeletions` counted its own majority from the members' marks, without the conditions that the acknowledgement has for a member that skips indices.
- **Fix.** Since [lead-18](lead-18-forced-successor-keeps-index-without-tail.md), each member must have mirrored the deletion itself. Where a majority still counts, it is that of the acknowledgement, `FollowerCatalogs.isHeldByMajority`.
  A member's marks remain evidence about that member alone: one that skips an index has no copy with which it could void the deletion.
- **Test.** `RetainedDeletionsTest`.
- **Script.** `system-tests/cases/merge/design_3_skipping_member_releases_tail.py`
