# store-7: damage to the first byte of a Raft snapshot stops the node at every start

Status: fixed

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: crash. Trigger: one damaged sector on one controller.
- Promise: a controller recovers from corrupt Raft files by itself. A node refuses a file as an unknown version only if its checksum is valid.
- Shows: the snapshot's first sector is zero. The node exits at every start, so its shard copies are down too. The same damage without the first byte is repaired.
- Cause: `MetadataCodec.decompress` checks the version byte, which the zstd checksum does not cover. `RaftSupervisor.isIntact` takes the
  `UnsupportedFormatException` as proof of intact files. `MetadataStateMachine.loadSnapshot` never compares the snapshot with its `.md5` file.

## Fix

`RaftFileCheck` compares the latest snapshot with its digest before anything decodes it.

## Same mistake

None found. Log entries have Ratis's checksum.

## Cost

One more read of the snapshot at a start.

## Test

`ControllerRepairTest.controllerWithADamagedSnapshotOrATruncatedLogCopiesTheMetadata`, and `system-tests/cases/controllers/store_7_corrupt_snapshot_version_byte.py`.
