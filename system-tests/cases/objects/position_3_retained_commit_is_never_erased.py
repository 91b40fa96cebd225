"""After a restore, a deleted document stays in the object store for as long as its shard is idle.

Promises: A deleted document leaves the store within twice the erasure delay. `_erasure` lists each shard that may still hold one.
Steps: back up a flushed index whose erasure delay is 20 s. Put a document, flush, and delete it (200). Restore the backup as the
runbook says. Send `_flush`, and wait for three erasure delays.
Expected: `_erasure` is pending until no object holds the document, and then ends. Actual: an object still holds it.
--control restarts the node on its own disk.
"""
import glob
import pathlib
import random
import sys

from common import call_api, count_documents, is_writable, wait_until
from faults import run_fault_scenario
from restores import take_over_store

# The record codec stores such a value literally.
SECRET = "".join(random.Random(1).choices("GHJKLMNPQRSTVWXZghjkmnpqrstvwxz~!#$%&*+=?@^", k=28))


def check_erasure(cluster):
    port = cluster.get_port("home")

    def count_objects_with_secret():
        try:
            return sum(SECRET[5:-8].encode() in path.read_bytes()
                       for path in map(pathlib.Path, glob.glob(cluster.directory + "/home-store/**", recursive=True)) if path.is_file())
        except FileNotFoundError:
            return count_objects_with_secret()

    call_api(port, "PUT", "/orders", {"settings": {"index.compaction.erasure_delay": "20s"}})
    call_api(port, "PUT", "/orders/_doc/1", {"note": "public"})
    call_api(port, "POST", "/orders/_flush")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    call_api(port, "PUT", "/orders/_doc/2", {"note": SECRET})
    call_api(port, "POST", "/orders/_flush")
    wait_until(count_objects_with_secret, 20, "the store holds document 2")
    call_api(port, "DELETE", "/orders/_doc/2")
    cluster.run_command("kill", "home-0")
    if "--control" not in sys.argv:
        cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    if "--control" not in sys.argv:
        call_api(port, "POST", "/_failover/mark_restored")
        take_over_store(port)
        wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
        call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: count_documents(port, "orders", "max_staleness=5s")[1] == 1, 40, "a complete read")
    call_api(port, "POST", "/orders/_flush")
    wait_until(lambda: not call_api(port, "GET", "/_erasure")["pending"], 60)
    object_count, erasure = count_objects_with_secret(), call_api(port, "GET", "/_erasure")
    return object_count > 0 or erasure["pending"], f"{object_count} objects hold the deleted document; _erasure: {erasure}"


run_fault_scenario(check_erasure, 1, 1)
