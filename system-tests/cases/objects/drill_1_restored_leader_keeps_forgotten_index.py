"""After a restore, `_erasure` omits the objects of an index that was created after the backup.

Promise: `_erasure` is pending while the store may hold a deleted document.
Steps: back up a cluster. Create an index, put a document, flush, and delete the document (200). Restore the backup, and wait until the
node has logged that it keeps the index's objects. Then delete them, and restart the node, which lists the store again.
Expected: `_erasure` is pending until the objects are deleted. Actual: it is not pending while they exist.
"""
import pathlib
import shutil

from common import call_api, is_writable, wait_until
from faults import count_log_lines, run_fault_scenario
from restores import take_over_store


def check_erasure(cluster):
    port = cluster.get_port("home")

    def is_erasure_finished():
        return not call_api(port, "GET", "/_erasure")["pending"]

    call_api(port, "PUT", "/orders")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    call_api(port, "PUT", "/parcels/_doc/1", {"note": "personal"})
    call_api(port, "POST", "/parcels/_flush")
    call_api(port, "DELETE", "/parcels/_doc/1")
    [shard_directory] = pathlib.Path(cluster.directory, "home-store").glob("**/" + "[0-9a-f]" * 16 + "-0")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    call_api(port, "POST", "/_failover/mark_restored")
    take_over_store(port)
    wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
    call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: count_log_lines(cluster, "keeping the objects under"), 60, "the first sweep")
    if wait_until(is_erasure_finished, 10):
        return any(shard_directory.iterdir()), f"_erasure is not pending beside {len(list(shard_directory.iterdir()))} objects"
    cluster.run_command("kill", "home-0")
    shutil.rmtree(shard_directory)
    cluster.run_command("start", "home-0")
    wait_until(is_erasure_finished, 60, "the end of the erasure")
    return False, "_erasure was pending until the objects were deleted"


run_fault_scenario(check_erasure, 1, 1)
