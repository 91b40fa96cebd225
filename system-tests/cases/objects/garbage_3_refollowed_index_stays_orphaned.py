"""A restored follower follows a forgotten index again, and keeps its objects for good once the leader has deleted it.

Promise: The objects of a deleted index leave the store, and `_erasure` then reports completion.
Steps: back up east. Create an index, and flush it in east. Restore east while it is cut off, so that its sweep keeps the objects. Reconnect.
Once east follows the index again, delete it (200). East's store refuses one deletion.
Expected: the objects are deleted. Actual: the next sweep keeps them as those of an index that the controllers have no record of.
--control restarts east on its own disk.
"""
import threading

from _store_proxy import IS_CONTROL, StoreProxy, create_error

from common import call_api, send_request, wait_until
from faults import count_log_lines, run_fault_scenario
from restores import take_over_store


def check_erasure(cluster):
    home, east, proxy = cluster.get_port("home"), cluster.get_port("east"), StoreProxy(cluster, "east")
    has_refused = threading.Event()

    def store_document(document_id):
        call_api(home, "PUT", f"/people/_doc/{document_id}", {"card": document_id})
        wait_until(lambda: send_request(east, "GET", f"/people/_doc/{document_id}")[0] == 200, 60, "east has the document")
        wait_until(lambda: send_request(east, "POST", "/people/_flush")[0] == 200 and proxy.list_keys(document_id.encode()), 60, "the upload")

    def refuse_first_deletion(request):
        if request.operation != "DELETE" or has_refused.is_set():
            return proxy.forward_request(request)
        has_refused.set()
        return create_error(403, "AccessDenied")

    def is_erased():
        return send_request(east, "GET", "/_erasure")[1].get("pending") is False

    cluster.run_command("pause", "east-0")
    cluster.save_data("east")
    cluster.run_command("resume", "east-0")
    # The upload's generation must exceed the state version of the backup's boot.
    for number in range(20):
        call_api(home, "PUT", f"/unused-{number}")
    store_document("first")
    cluster.run_command("kill", "east-0")
    if not IS_CONTROL:
        cluster.restore_data("east")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("start", "east-0")
    if not IS_CONTROL:
        call_api(east, "POST", "/_failover/mark_restored")
        take_over_store(east)
        wait_until(lambda: count_log_lines(cluster, "keeping the objects under"), 60, "the first sweep")
    cluster.run_command("heal")
    store_document("second")
    wait_until(is_erased, 90, "_erasure reports completion after the restore")

    proxy.handler = refuse_first_deletion
    call_api(home, "DELETE", "/people?purge=true")
    wait_until(has_refused.is_set, 90, "the first deletion")
    wait_until(lambda: is_erased() and not proxy.list_keys(b"second"), 30)
    keys = proxy.list_keys(b"second")
    return bool(keys) or not is_erased(), f"{len(keys)} objects hold the deleted document; _erasure: {call_api(east, 'GET', '/_erasure')}"


run_fault_scenario(check_erasure, 2, 1)
