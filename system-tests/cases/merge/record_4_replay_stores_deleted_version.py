#!/usr/bin/env python3
"""With two tails, a create that got 409 stores the first tail's version, which the second tail has deleted.

Promise: a merged document is as if the operations of all leaders had run in origin order (O15, tail-recovery.md).
Steps: three regions without a group hold version 1 of a document. Cut them off from each other, so that they lead in turn. Home puts
version 2, east deletes the document, and west answers 409 to a repeated create of version 1. Reconnect home, and east once
home's tail is merged or has waited for 20 s.
Expected: version 1. The bug gave version 2.
--control merges east's tail first.
"""
from _merge import run_case
from _two_tails import merge_two_tails


def run_scenario(cluster, *ports):
    versions = merge_two_tails(cluster, ports, home_version=2, east_version=None, may_await_second_tail=True)
    return versions != [[1]] * 3, f"home, east and west have the versions {versions}"


run_case(run_scenario)
