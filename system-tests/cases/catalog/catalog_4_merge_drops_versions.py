"""Promise: when two indices of one name are merged, each displaced version goes to convoy-conflicts.

Steps: without a group, east follows only ev-* and has a local index `orders`. Home has its own `orders`. Each writes
ids 0-9 (east in reverse order). Home is killed, east is promoted, home returns and the indices are merged.
Expected: each of the 20 versions is in `orders`, a -recovered- index or convoy-conflicts.
Actual: 10 versions are kept nowhere.
--control creates east's index after the promotion, so that the two indices have different branches.
"""
from _catalog import (
    IS_CONTROL,
    list_hits,
    list_kept_markers,
    promote_cluster,
    put_documents,
    run_case,
    set_follow_patterns,
    wait_for_count,
    wait_for_merge,
)

from common import wait_until


def run_steps(cluster, home, east):
    set_follow_patterns(east, ["ev-*"])
    expected = put_documents(home, "orders", range(10), "home")
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(east, "ev-sync", 1)
    if not IS_CONTROL:
        expected |= put_documents(east, "orders", reversed(range(10)), "east")
    cluster.run_command("kill", "home")
    promote_cluster(east)
    if IS_CONTROL:
        expected |= put_documents(east, "orders", reversed(range(10)), "east")
    cluster.run_command("start", "home")
    wait_for_merge(east)
    wait_until(lambda: expected <= list_kept_markers(east, "orders"), 10)
    lost = sorted(expected - list_kept_markers(east, "orders"))
    return bool(lost), f"{len(lost)} of 20 acknowledged versions are kept nowhere {lost}; conflict entries: {len(list_hits(east, 'convoy-conflicts'))}"


run_case(run_steps)
