"""Promise: an index that only the former leader has is adopted ("the streams and indices that it had skipped are then merged").

Steps: without a group, east follows only ev-*. Home has `orders` with 10 documents. Home is killed, east is promoted, home
returns and `incomplete` clears. A client then sends one more document for `orders` to home.
Expected: the leader has all 11 documents in `orders`. Actual: it answers 404, and after the write it has only the new document.
--control lets east follow every index.
"""
import time

from _catalog import (
    IS_CONTROL,
    list_indices,
    list_markers,
    promote_cluster,
    put_documents,
    run_case,
    set_follow_patterns,
    wait_for_count,
    wait_for_merge,
)

from common import count_documents, send_request, wait_until


def run_steps(cluster, home, east):
    if not IS_CONTROL:
        set_follow_patterns(east, ["ev-*"])
    expected = put_documents(home, "orders", range(10), "home")
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(east, "ev-sync", 1)
    cluster.run_command("kill", "home")
    promote_cluster(east)
    cluster.run_command("start", "home")
    wait_for_merge(east)
    wait_until(lambda: expected <= list_markers(east, "orders"), 10)
    count_before = count_documents(east, "orders")[:2]
    status = send_request(home, "PUT", "/orders/_doc/10?timeout=5s", {"marker": "later"})[0]
    time.sleep(2)
    missing = expected - list_markers(east, "orders")
    return bool(missing), (f"the leader lacks {len(missing)} of 10 documents; its (status, count) was {count_before}; a write through home got {status}; "
                           f"indices then: east {list_indices(east)}, home {list_indices(home)}")


run_case(run_steps)
