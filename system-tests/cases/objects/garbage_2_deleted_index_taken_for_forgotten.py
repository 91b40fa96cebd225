"""After a restore, a restart takes a deleted index for a forgotten one, so that its objects stay and `_erasure` never ends.

Promise: The objects of a deleted index leave the store, and `_erasure` then reports completion.
Steps: back up an index. Change the metadata 300 times, write to the index and flush. Restore the backup, write and flush again, and wait for
`_erasure`. Delete the index (200) while the store refuses deletions. Restart the node on its own disk, and let the store recover.
Expected: the objects are deleted. Actual: the sweep keeps them as those of an index that the controllers have no record of.
--control makes the 300 changes before the backup.
"""
from _store_proxy import IS_CONTROL, StoreProxy, create_error

from common import call_api, is_writable, send_request, wait_until
from faults import count_log_lines, run_fault_scenario
from restores import take_over_store


def check_erasure(cluster):
    port, proxy = cluster.get_port("home"), StoreProxy(cluster)

    def change_metadata():
        for number in range(300):
            call_api(port, "PUT", "/_index_template/unused", {"index_patterns": [f"unused-{number}"]})

    def store_document(document_id):
        call_api(port, "PUT", f"/people/_doc/{document_id}", {"card": document_id})
        wait_until(lambda: send_request(port, "POST", "/people/_flush", timeout=60)[0] == 200, 60, "the flush")

    def is_erased():
        return send_request(port, "GET", "/_erasure")[1].get("pending") is False

    store_document("first")
    if IS_CONTROL:
        change_metadata()
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    if not IS_CONTROL:
        change_metadata()
    store_document("forgotten")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    call_api(port, "POST", "/_failover/mark_restored")
    take_over_store(port)
    wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
    call_api(port, "POST", "/_failover/accept_loss")
    store_document("restored")
    wait_until(is_erased, 90, "_erasure reports completion after the restore")

    proxy.handler = lambda request: create_error(503, "SlowDown") if request.operation == "DELETE" else proxy.forward_request(request)
    call_api(port, "DELETE", "/people?purge=true")
    cluster.run_command("kill", "home-0")
    proxy.handler = proxy.forward_request
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_erased() or count_log_lines(cluster, "keeping the objects under"), 120, "the sweep")
    wait_until(is_erased, 20)
    keys = proxy.list_keys()
    return bool(keys), f"{len(keys)} objects of the deleted index remain; _erasure: {call_api(port, 'GET', '/_erasure')}"


run_fault_scenario(check_erasure, 1, 1)
