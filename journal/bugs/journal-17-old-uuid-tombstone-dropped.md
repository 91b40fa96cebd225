# journal-17: a deleted index returns after 64 more deletions of its name

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** East adopted home's `jobs` as `jobs-recovered-*`. West, promoted without knowing that, deleted `jobs`, and created and deleted it 64
  more times. After the merge the deleted document was in all three regions.
- **Cause.** `CatalogChanges.dropOldUuids` dropped tombstones by count, whether or not the other members had them.
- **Fix.** A tombstone beyond the last 64 of its name is dropped only while reads are complete, and once every member's poll shows that it has mirrored it.
- **Same mistake.** The tombstones of expiries pass through the same method. No other tombstone is dropped.
- **Cost.** While a member is dark, also after `accept_loss`, each deletion of a plain index keeps about 100 bytes.
- **Test.** `CatalogMergeTest.tombstoneOfAUuidStaysUntilEveryMemberHasMirroredIt`, and `system-tests/cases/journal/journal_17_old_uuid_tombstone_dropped.py`.
