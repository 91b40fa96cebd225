# identity-9: a former leader that follows a third cluster loses the tail of a deleted index

Status: fixed

- **Found by** a model's reading, as the remainder of [identity-6](identity-6-promotion-releases-retained-copies.md). It was not run. Kind: lost data.
- **Trigger.** Home deletes an index while east is cut off, and west mirrors that. East is promoted and writes in the index. West is then promoted, and home follows it before east has reported.
- **How it would show.** West adopts the index from east, without home's last writes.
- **Cause.** `CatalogMirror.resolveRetainedDeletions` releases each retained index that the leader's snapshot lacks, although that leader still awaits a member.
- **Fix.** That of [probe-2](probe-2-switchover-releases-retained-copies.md), which has the same cause. A variant of its script, in which west leads last, kept every write.
- **Test.** `RetainedDeletionsOnFollowerTest`
