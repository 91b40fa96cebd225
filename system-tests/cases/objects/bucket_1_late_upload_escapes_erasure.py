#!/usr/bin/env python3
"""Promise: a deleted document leaves the object store, and `_erasure` lists the store until it has.

Steps: write a document and flush. The store delays the primary's PUT of the chunk. Drain the primary's node, so that another copy
leads. Delete the document and call `_forcemerge`. Once the new primary has collected the garbage, let the PUT through.
Expected: no object holds the document's value once `_erasure` reports completion, or soon afterwards.
Actual: the former primary's chunk stays until the shard's next upload, which an idle shard never makes.
--control does not delay the PUT.
"""
import threading

from _store_proxy import IS_CONTROL, find_primary, list_copies, start_proxy, wait_for_green

from common import call_api, log_message, send_request, wait_until
from faults import run_fault_scenario

SECRET = "ZqKxVwJmRyTnPuLs"


def run_steps(cluster):
    proxy = start_proxy(cluster)
    port = cluster.get_port("home")
    call_api(port, "PUT", "/people", {"settings": {"index.compaction.erasure_delay": "2s"},
                                      "mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(port, "PUT", "/people/_doc/kept", {"card": "public"})
    wait_for_green(port)
    former_primary = find_primary(port, "people")
    has_arrived, is_released, is_stored = threading.Event(), threading.Event(), threading.Event()

    def delay_chunk(request):
        if request.node != former_primary or SECRET.encode() not in request.body:
            return proxy.forward_request(request)
        has_arrived.set()
        if not IS_CONTROL:
            is_released.wait()
        response = proxy.forward_request(request)
        is_stored.set()
        return response

    def is_erased():
        return send_request(port, "GET", "/_erasure")[1].get("pending") is False

    proxy.handler = delay_chunk
    threading.Thread(target=send_request, args=(port, "POST", "/people/_flush"), daemon=True).start()
    wait_until(has_arrived.is_set, 30, "the primary uploads the chunk")
    call_api(port, "POST", f"/_nodes/{former_primary}/_drain")
    wait_until(lambda: find_primary(port, "people") not in (None, former_primary), 30, "another copy leads")
    call_api(port, "DELETE", f"/_nodes/{former_primary}/_drain")
    call_api(port, "DELETE", "/people/_doc/erased?refresh=true")
    call_api(port, "POST", "/people/_forcemerge")
    wait_until(is_erased, 15)
    is_released.set()
    wait_until(is_stored.is_set, 30, "the delayed chunk is stored")
    wait_until(is_erased, 60, "_erasure reports completion")
    wait_until(lambda: not proxy.list_keys(SECRET.encode()), 20)
    keys = proxy.list_keys(SECRET.encode())
    log_message(list_copies(port, "people"), keys)
    return bool(keys), f"{len(keys)} objects hold the deleted document 20 s after _erasure reported pending=false"


run_fault_scenario(run_steps, 1, 3)
