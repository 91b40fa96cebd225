"""Promise: an index that retention deleted does not override its successor of the same name.

Steps: without a group, `stock` has a 10 s retention and 30 documents. The regions are partitioned. Home's retention deletes
`stock`; the policy is extended, and a client creates `stock` again with new versions of ids 20-29. East, which still has the
first index, is promoted, and the partition heals.
Expected: the 10 new versions are readable in `stock` or a -recovered- index.
Actual: the expired versions replace them, and the new ones are in no index and not in convoy-conflicts.
--control partitions the regions only after east has mirrored the deletion.
"""
from _catalog import (
    IS_CONTROL,
    list_kept_markers,
    list_markers,
    promote_cluster,
    put_documents,
    put_policy,
    run_case,
    wait_for_count,
    wait_for_merge,
    wait_for_path,
)

from common import call_api, wait_until


def run_steps(cluster, home, east):
    put_policy(home, "expire", "10s")
    call_api(home, "PUT", "/_index_template/stock", {"index_patterns": ["stock"], "template": {"settings": {"index.lifecycle.name": "expire"}}})
    expired = put_documents(home, "stock", range(30), "expired")
    wait_for_count(east, "stock", 30)
    if IS_CONTROL:
        wait_for_path(east, "/stock", 404)
    cluster.run_command("partition", "home", "east")
    wait_for_path(home, "/stock", 404)
    # The longer min_age keeps the successor for the remainder of the case.
    put_policy(home, "expire", "1d")
    expected = put_documents(home, "stock", range(20, 30), "successor")
    promote_cluster(east)
    cluster.run_command("heal")
    wait_for_merge(east)
    wait_until(lambda: all(expected <= list_markers(port, "stock*") for port in (home, east)), 10)
    visible = list_markers(east, "stock*")
    kept = list_kept_markers(east, "stock") | list_kept_markers(home, "stock")
    return bool(expected - visible), (f"{len(expected - visible)} of 10 acknowledged versions are unreadable, {len(expected - kept)} are kept nowhere; "
                                      f"{len(expired & visible)} of 30 expired documents are back")


run_case(run_steps)
