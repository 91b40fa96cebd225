#!/usr/bin/env python3
"""A replay duplicates an event whose @timestamp was updated and then compacted under 0.2.0.

Promise: a replayed create is stored once while it is retained.
Steps: those of residual-29, with a compaction between the update and the rollover.
Expected: 400, and one copy. Actual: 201 and two copies.
--control leaves the update out.
"""
import runpy
import sys

sys.argv.append("--compact")
runpy.run_module("residual_29_replay_of_updated_timestamp")
