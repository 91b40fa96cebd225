# recheck-3: a merge does not detect the unfollow of an index that was once local

Status: fixed

- **Found by** a model tester of the fix of [catalogcheck-4](catalogcheck-4-local-policy-deletes-leader-documents.md).
- **Kind.** Lost data. Trigger: `unfollow` and a failover, without a group, for an index that was local or unfollowed at an earlier promotion.
- **Promise.** An unfollowed index gets the longer of the two policies in a merge.
- **How it shows.** East's local `orders` enters the catalog at east's promotion, and gets a policy of 365 d. Home unfollows it and gives its copy
  one of 30 s, and east keeps writing. After home's promotion and east's return, the short policy deletes east's documents in both regions.
- **Cause.** `IndexMerges.isUnfollowedCopy` compares the flags `was_local` and `created_outside_catalog` of the two entries. They stay set for
  good and followers mirror them, so both entries have them at the second unfollow.
- **Same mistake.** By reading: `ChangeMerger.mergeAsExtension` (catalogcheck-1) and the offer to a group (catalogcheck-5) use the same test. It also
  fails if two followers have both unfollowed the index.
- **Script.** `system-tests/cases/catalog/recheck_3_second_unfollow_is_not_detected.py`
- **Fix.** Each unfollow adds a random id to `IndexInfo.unfollow_ids`, and a merge unites the ids. `UnfollowedCopies.hasUnknownCopy` compares
  them for all callers, and falls back to the flags for the unfollows of earlier releases.
- **Cost.** Eight bytes per unfollow.
- **Test.** `LocalIndexTest.unfollowOfAFormerlyLocalIndexKeepsTheLongerPolicy`.
