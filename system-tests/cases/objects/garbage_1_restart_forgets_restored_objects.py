"""A restored shard's primary dies between an upload and its deletions, and the objects from after the backup stay unreported.

Promises: A deleted document leaves the store within twice the erasure delay. `_erasure` lists each shard that may still hold one.
Steps: back up an index with an erasure delay of 10 s. Put a document, flush, and delete it (200). Restore the backup.
While the store refuses deletions, put another document and flush. Restart the node, let the store recover, and poll `_erasure`.
Expected: `_erasure` is pending until no object holds the deleted document, and then ends. Actual: it ends, and the object stays.
--control does not restart the node after the flush.
"""
from _store_proxy import IS_CONTROL, StoreProxy, create_error

from common import call_api, count_documents, is_writable, send_request, wait_until
from faults import run_fault_scenario
from restores import take_over_store

SECRET = "ZqKxVwJmRyTnPuLs"


def check_erasure(cluster):
    port, proxy = cluster.get_port("home"), StoreProxy(cluster)
    call_api(port, "PUT", "/people", {"settings": {"index.compaction.erasure_delay": "10s"}})
    call_api(port, "PUT", "/people/_doc/kept", {"card": "public"})
    call_api(port, "POST", "/people/_flush")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    call_api(port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(port, "POST", "/people/_flush")
    wait_until(lambda: proxy.list_keys(SECRET.encode()), 20, "the store holds the document")
    call_api(port, "DELETE", "/people/_doc/erased")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")

    proxy.handler = lambda request: create_error(503, "SlowDown") if request.operation == "DELETE" else proxy.forward_request(request)
    cluster.run_command("start", "home-0")
    call_api(port, "POST", "/_failover/mark_restored")
    take_over_store(port)
    wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
    call_api(port, "POST", "/_failover/accept_loss")
    call_api(port, "PUT", "/people/_doc/new", {"card": "later"})
    wait_until(lambda: send_request(port, "POST", "/people/_flush", timeout=60)[0] == 200 and proxy.list_keys(b"later"), 60, "the upload")
    if not IS_CONTROL:
        cluster.run_command("kill", "home-0")
    proxy.handler = proxy.forward_request
    if not IS_CONTROL:
        cluster.run_command("start", "home-0")
    wait_until(lambda: count_documents(port, "people", "max_staleness=5s")[1] == 2, 60, "a complete read")
    wait_until(lambda: not call_api(port, "GET", "/_erasure")["pending"], 120, "_erasure reports completion")
    wait_until(lambda: not proxy.list_keys(SECRET.encode()), 25)
    keys = proxy.list_keys(SECRET.encode())
    return bool(keys), f"{len(keys)} objects hold the deleted document after _erasure reported pending=false"


run_fault_scenario(check_erasure, 1, 1)
