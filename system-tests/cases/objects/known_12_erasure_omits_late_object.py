"""`_erasure` reports completion although the store has accepted a chunk with the deleted document since the collection.

Promise: `_erasure` lists each shard that may still hold a deleted document.
Steps: write and flush a document, delete it, and wait for its erasure. The store then carries out the PUT of its chunk once more, as it may
for a request whose sender has died or has repeated it.
Expected: no object has the document when `_erasure` next reports completion. Actual: the chunk stays for 5 to 10 minutes.
--control does not repeat the PUT.
"""
from _store_proxy import IS_CONTROL, StoreRequest, StoreResponse, start_proxy, wait_for_green

from common import Cluster, call_api, send_request, wait_until
from faults import run_fault_scenario
from scenarios import require_condition

SECRET = b"ZqKxVwJmRyTnPuLs"


def run_steps(cluster: Cluster) -> tuple[bool, str]:
    proxy = start_proxy(cluster)
    port = cluster.get_port("home")
    uploads = []

    def record_upload(request: StoreRequest) -> StoreResponse:
        if SECRET in request.body:
            uploads.append(request)
        return proxy.forward_request(request)

    def wait_for_erasure() -> None:
        wait_until(lambda: send_request(port, "GET", "/_erasure")[1].get("pending") is False, 90, "_erasure reports completion")

    proxy.handler = record_upload
    call_api(port, "PUT", "/people", {"mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET.decode()})
    call_api(port, "PUT", "/people/_doc/kept", {"card": "public"})
    wait_for_green(port)
    call_api(port, "POST", "/people/_flush")
    call_api(port, "DELETE", "/people/_doc/erased?refresh=true")
    call_api(port, "POST", "/people/_forcemerge")
    wait_for_erasure()
    if not IS_CONTROL:
        proxy.forward_request(uploads[0])
        require_condition(proxy.list_keys(SECRET), "the store has the chunk again")
    wait_for_erasure()
    keys = proxy.list_keys(SECRET)
    return bool(keys), f"{len(keys)} objects hold the deleted document although _erasure reports pending=false"


run_fault_scenario(run_steps, 1, 1)
