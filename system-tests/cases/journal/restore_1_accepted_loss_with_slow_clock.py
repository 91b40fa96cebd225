"""A restored leader whose wall clock is behind acknowledges a write and restarts. An older deletion then removes the write.

Promise: An acknowledged write survives.
Steps: those of rollback-2, with a restart of home between the last put and the reconnection.
Expected: the last acknowledged put is stored. Actual: 404 in both regions and no conflict entry.
--control restores home with the right time.
"""
import runpy
import sys

sys.argv.append("--restart")
runpy.run_module("rollback_2_forgotten_deletion_removes_new_write")
