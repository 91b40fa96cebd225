#!/usr/bin/env python3
"""A tail that arrives after accept_loss leaves a version that it has deleted in place of a replayed create.

Promise: a merged document is as if the operations of all leaders had run in origin order (tail-recovery.md).
Steps: those of record-4, with accept_loss on west while east is dark.
Expected: version 1. Actual: version 2.
--control merges east's tail first.
"""
from _merge import run_case
from _two_tails import merge_two_tails


def run_scenario(cluster, *ports):
    versions = merge_two_tails(cluster, ports, home_version=2, east_version=None, accepts_loss=True)
    return versions != [[1]] * 3, f"home, east and west have the versions {versions}"


run_case(run_scenario)
