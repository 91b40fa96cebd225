"""Promises: deleting an index deletes its objects, and `_erasure` lists a store that may still hold data of a deleted index.

Steps: back up the follower. Create an index, write a document and flush it in both regions. Stop the follower, and delete the index
on the leader. Restore the follower as the runbook says.
Expected: `_erasure` on the follower is pending for as long as its bucket holds the document.
Actual: it reports `pending: false`, health is green, and the object stays for good.
--control starts the follower on its own disk.
"""
import contextlib
import pathlib

from _store_proxy import IS_CONTROL, wait_for_green

from common import call_api, count_documents, is_reconciled, is_writable, send_request, wait_until
from faults import run_fault_scenario
from restores import take_over_store

SECRET = "ZqKxVwJmRyTnPuLs"


def count_objects_with_secret(cluster):
    object_count = 0
    for path in pathlib.Path(cluster.directory, "east-store/data").rglob("*-*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            object_count += SECRET.encode() in path.read_bytes()
    return object_count


def run_steps(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    cluster.run_command("kill", "east-0")
    cluster.save_data("east")
    cluster.run_command("start", "east-0")
    wait_until(lambda: is_writable(home), 60, "home takes writes")
    call_api(home, "PUT", "/people", {"mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(home, "PUT", "/people/_doc/1", {"card": SECRET})
    wait_until(lambda: count_documents(east, "people")[1] == 1, 60, "east has the document")
    wait_until(lambda: send_request(east, "POST", "/people/_flush") and count_objects_with_secret(cluster), 60, "east stores the document")
    cluster.run_command("kill", "east-0")
    call_api(home, "DELETE", "/people?purge=true")
    if not IS_CONTROL:
        cluster.restore_data("east")
    cluster.run_command("start", "east-0")
    if not IS_CONTROL:
        wait_until(lambda: send_request(east, "POST", "/_failover/mark_restored")[0] == 200, 60, "mark_restored succeeds")
        take_over_store(east)
    wait_until(lambda: is_reconciled(home) and count_documents(east, "people", "max_staleness=5s")[0] == 404, 60, "east has caught up")
    wait_for_green(east)

    def is_erasure_complete():
        return send_request(east, "GET", "/_erasure")[1].get("pending") is False

    is_complete = wait_until(is_erasure_complete, 30) is not None
    if is_complete:
        wait_until(lambda: not count_objects_with_secret(cluster), 20)
    object_count = count_objects_with_secret(cluster)
    return is_complete and object_count > 0, (
        f"{object_count} objects hold the deleted document; _erasure: {call_api(east, 'GET', '/_erasure')}")


run_fault_scenario(run_steps, 2, 1)
