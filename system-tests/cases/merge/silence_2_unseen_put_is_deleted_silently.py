#!/usr/bin/env python3
"""Promise: a merge logs the id of an acknowledged put that a delete removes without having seen it (tail-recovery.md).

Steps: home stores `shared`, is cut off, and stores `unseen`. East is promoted and deletes both. Heal.
Expected: east's log names `unseen`, and not `shared`.
--control stores both before the cut, and expects neither in the log.
"""
from common import Cluster, call_api, send_request
from faults import count_log_lines
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_log(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for document_id in ("shared", "unseen") if IS_CONTROL else ("shared",):
        call_api(home, "PUT", f"/orders/_doc/{document_id}", {"n": 1})
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    if not IS_CONTROL:
        call_api(home, "PUT", "/orders/_doc/unseen", {"n": 2})
    promote_region(east)
    for document_id in ("shared", "unseen"):
        send_request(east, "DELETE", f"/orders/_doc/{document_id}")
    cluster.run_command("heal")
    wait_for_merge(east)
    logged_ids = [document_id for document_id in ("shared", "unseen") if count_log_lines(cluster, f'document "{document_id}" of [orders] is removed', "east")]
    return logged_ids != ([] if IS_CONTROL else ["unseen"]), f"the log names {logged_ids}; orders has {sorted(read_sources(east, 'orders'))}"


run_case(check_log, region_count=2)
