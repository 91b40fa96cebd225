# snapshot-1: the loss of one node leaves a restored shard red

Status: fixed

- **Found by** a model tester of snapshots. Kind: hang. It takes the death of a restored primary's node before every copy has downloaded.
- **Cause.** Each voter begins by replacing its empty log with a download, and a rebuilt copy abstains. The next election therefore needed all votes.
- **Fix.** A voter of a restored shard keeps its vote if the log that it replaced was reliable, empty and without a term (`CopyIntake.inheritVote`). It has acknowledged nothing, so its vote is as good as that log's was.
  It abstains if its download is longer than the stored commit, which then belongs to a replaced history, and after a restart.
- **Rejected.** A flag in the placement until the first primary is active. It needs a format, and does not cover a primary that is active with one backup while the other still downloads.
- **Scripts.** `system-tests/cases/snapshots/snapshot_1_node_loss_blocks_restored_shard.py`, `system-tests/cases/snapshots/snapshot_1_primary_dies_beside_downloading_backup.py`
