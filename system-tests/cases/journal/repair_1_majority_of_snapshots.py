"""A majority of a shard's voters returns from snapshots, and health is green without the later writes.

Promise: A shard that may lack an acknowledged write is quarantined, and health is red.
Steps: three nodes hold 100 documents. Kill home-2, and take snapshots of the other two, which then acknowledge 100 more and are killed.
Both return from their snapshots, and home-2 as it was.
Expected: health that is not green, or a failed read. Actual: 100 of 200, complete and green.
--control restores only home-0.
"""
from _journal import IS_CONTROL, index_documents, save_snapshot

from common import count_documents, wait_until
from faults import get_health, run_fault_scenario


def check_election(cluster):
    port = cluster.get_port("home-0")
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100)}, "refresh=true")
    wait_until(lambda: get_health(port) == "green", 30, "green health")
    cluster.run_command("kill", "home-2")
    index_documents(port, "accounts", {0: {"serial": 0}})
    for node_name in ("home-0", "home-1"):
        save_snapshot(cluster, node_name)
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100, 200)})
    cluster.run_command("kill", "home")
    cluster.restore_data("home-0")
    if not IS_CONTROL:
        cluster.restore_data("home-1")
    cluster.run_command("start", "home")
    wait_until(lambda: count_documents(port, "accounts", "max_staleness=2s")[0] == 200 and get_health(port) == "green", 60)
    status, document_count, freshness = count_documents(port, "accounts", "max_staleness=2s")
    health = get_health(port)
    return status == 200 and document_count < 200 and health == "green", (
        f"status {status}, {document_count} of 200 acknowledged documents, health {health}, {freshness}")


run_fault_scenario(check_election, 1, 3)
