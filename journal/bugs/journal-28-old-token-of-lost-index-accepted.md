# journal-28: a version 1 token of a lost index is accepted

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** Under e5a97df, a node was backed up, and a write to a new index returned a token. After a restore and the upgrade the index was
  created again, and a read with the token got 200 without the write.
- **Cause.** A token of version 1 has no index origins, so every absent index counted as deleted.
- **Fix.** The deletion of an index from feature level 1 leaves a record of its UUID. Without that record, a version 1 token of an absent index gets 503.
- **Same mistake.** The tokens of 034bf420 have origins. Those of level 1 indices were checked against a mark that a restored leader could raise
  (operator-5). A follower that skips indices still ignores an absent index of a version 1 token. It cannot tell a lost index from one that it does not
  follow, and a refusal would fail every bulk's token that spans both kinds throughout an upgrade.
- **Cost.** A version 1 token gets 503 if e5a97df has deleted one of its indices, which looks exactly like a loss. Each index from level 1 leaves about
  100 bytes in the catalog.
- **Test.** `InitialLevelRestoreTest.tokenOfAnAbsentIndexIsAcceptedOnlyAfterItsDeletion`, and
  `system-tests/cases/journal/journal_28_old_token_of_lost_index_accepted.py`.
