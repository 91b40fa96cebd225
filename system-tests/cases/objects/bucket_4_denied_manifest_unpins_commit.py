#!/usr/bin/env python3
"""Promise: garbage collection deletes no object of a current or pinned commit.

Steps: store a commit, and add a search replica, whose download the store delays. Write again and flush, so that the pinned
commit is no longer the current one. Drain the primary's node, so that the next primary has not cached the pinned manifest. Write
and flush again. The store answers that primary's one read of the pinned manifest with 403 `AccessDenied`.
Expected: the objects of the pinned commit stay while the download runs.
Actual: the collection deletes them.
--control answers that read with 503 `SlowDown`.
"""
import threading

from _store_proxy import IS_CONTROL, create_error, find_primary, list_copies, start_proxy, wait_for_green

from common import call_api, log_message, wait_until
from faults import run_fault_scenario


def run_steps(cluster):
    proxy = start_proxy(cluster)
    port = cluster.get_port("home")

    def store_document(document_id):
        call_api(port, "PUT", f"/orders/_doc/{document_id}", {"serial": 1})
        call_api(port, "POST", "/orders/_flush")

    call_api(port, "PUT", "/orders", {"settings": {"number_of_replicas": 2}})
    store_document("first")
    wait_for_green(port)
    pinned_keys = set(proxy.list_keys())
    voters = {copy["node"] for copy in list_copies(port, "orders")}
    is_downloading, is_released, has_failed = threading.Event(), threading.Event(), threading.Event()

    def inject_faults(request):
        if request.operation == "GET" and request.key in pinned_keys:
            if request.node not in voters:
                is_downloading.set()
                is_released.wait()
            elif not has_failed.is_set():
                has_failed.set()
                return create_error(503, "SlowDown") if IS_CONTROL else create_error(403, "AccessDenied")
        return proxy.forward_request(request)

    proxy.handler = inject_faults
    call_api(port, "PUT", "/orders/_settings", {"number_of_search_replicas": 1})
    wait_until(is_downloading.is_set, 30, "the search replica reads the pinned commit")
    store_document("second")
    former_primary = find_primary(port, "orders")
    call_api(port, "POST", f"/_nodes/{former_primary}/_drain")
    wait_until(lambda: find_primary(port, "orders") not in (None, former_primary), 30, "another copy leads")
    call_api(port, "DELETE", f"/_nodes/{former_primary}/_drain")
    store_document("third")
    wait_until(has_failed.is_set, 20, "the collection reads the pinned manifest")
    wait_until(lambda: pinned_keys - set(proxy.list_keys()), 3)
    deleted_keys = pinned_keys - set(proxy.list_keys())
    log_message(call_api(port, "GET", "/_cat/recovery?format=json"))
    is_released.set()
    return bool(deleted_keys), f"{len(deleted_keys)} of {len(pinned_keys)} objects of the pinned commit were deleted during its download"


run_fault_scenario(run_steps, 1, 4)
