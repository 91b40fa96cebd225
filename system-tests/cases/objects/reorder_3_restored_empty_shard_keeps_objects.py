"""After a restore, an empty shard keeps the objects from after the backup, and `_erasure` omits them.

Promises: A deleted document leaves the store within twice the erasure delay. `_erasure` lists each shard that may still hold one.
Steps: back up an empty index and a flushed one, with an erasure delay of 10 s. In each, put a document, flush, and delete it (200).
Restore the backup as the runbook says, and poll `_erasure`.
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
INDICES = ("empty", "flushed")


def check_erasure(cluster):
    port = cluster.get_port("home")

    def count_objects_with_secret():
        try:
            return sum(SECRET[5:-8].encode() in path.read_bytes()
                       for path in map(pathlib.Path, glob.glob(cluster.directory + "/home-store/**", recursive=True)) if path.is_file())
        except FileNotFoundError:
            return count_objects_with_secret()

    for index in INDICES:
        call_api(port, "PUT", f"/{index}", {"settings": {"index.compaction.erasure_delay": "10s"}})
    call_api(port, "PUT", "/flushed/_doc/1", {"note": "kept"})
    call_api(port, "POST", "/flushed/_flush")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    for index in INDICES:
        call_api(port, "PUT", f"/{index}/_doc/2", {"note": SECRET})
        call_api(port, "POST", f"/{index}/_flush")
    wait_until(lambda: count_objects_with_secret() >= len(INDICES), 20, "the store holds document 2 of each index")
    for index in INDICES:
        call_api(port, "DELETE", f"/{index}/_doc/2")
    cluster.run_command("kill", "home-0")
    if "--control" not in sys.argv:
        cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    if "--control" not in sys.argv:
        call_api(port, "POST", "/_failover/mark_restored")
        take_over_store(port)
        wait_until(lambda: is_writable(port), 40, "the restored cluster takes writes")
        call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: count_documents(port, ",".join(INDICES), "max_staleness=5s")[1] == 1, 40, "a complete read")
    erasure = {}

    def is_erasure_finished():
        erasure.update(call_api(port, "GET", "/_erasure"))
        return not erasure["pending"]

    wait_until(is_erasure_finished, 120)
    object_count = count_objects_with_secret()
    return object_count > 0 or erasure["pending"], f"{object_count} objects hold the deleted document; _erasure: {erasure}"


run_fault_scenario(check_erasure, 1, 1)
