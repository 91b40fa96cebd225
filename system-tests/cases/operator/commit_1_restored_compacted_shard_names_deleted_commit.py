#!/usr/bin/env python3
"""Promise: a cluster keeps the latest commit of every shard in its store, and a sole voter is salvaged from it.

Steps: those of backup-1, with a shard that is compacted before the backup, and written and flushed after it.
Expected: the shard is salvaged with 500 events.
Actual: the missing commit is not uploaded again, and the shard is quarantined.
--control restores the backup without the write and the flush.
"""
import runpy
import sys

sys.argv += ["--flush", "--compact"]
runpy.run_module("backup_1_restored_shard_names_deleted_commit")
