"""An election without a reliable majority loses acknowledged writes, and health is green.

Promise: A shard that may lack an acknowledged write is quarantined, and health is red.
Steps: three nodes hold 100 documents. Kill home-2, and take a snapshot of home-0. The other two acknowledge 100 more and are killed.
Home-0 returns from the snapshot, home-1 with an empty disk, and home-2 as it was.
Expected: health that is not green, or a failed read, until an operator accepts the loss. Actual: 100 of 200, complete and green.
--control leaves the disk of home-0 as it was. The cluster cannot tell the difference, so the shard is quarantined too.
"""
from _journal import IS_CONTROL, index_documents, save_snapshot

from common import count_documents, send_request, wait_until
from faults import get_health, run_fault_scenario


def check_election(cluster):
    port = cluster.get_port("home-0")
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100)}, "refresh=true")
    wait_until(lambda: get_health(port) == "green", 30, "green health")
    cluster.run_command("kill", "home-2")
    index_documents(port, "accounts", {0: {"serial": 0}})
    save_snapshot(cluster, "home-0")
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100, 200)})
    cluster.run_command("kill", "home")
    cluster.erase_data("home-1")
    if not IS_CONTROL:
        cluster.restore_data("home-0")
    cluster.run_command("start", "home", check=False)
    # The controllers wait for the same reason as the shard.
    for node_port in (port, cluster.get_port("home-2")):
        wait_until(lambda: send_request(node_port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")[0] == 200,
                   60, "the controller trusts its log")
    wait_until(lambda: send_request(port, "GET", "/accounts/_settings")[0] == 200, 60, "the controllers have a leader")
    # A quarantine must not end by itself.
    wait_until(lambda: count_documents(port, "accounts", "max_staleness=2s")[0] == 200 and get_health(port) == "green", 50)
    status, document_count, freshness = count_documents(port, "accounts", "max_staleness=2s")
    health = get_health(port)
    return status == 200 and document_count < 200 and health == "green", (
        f"status {status}, {document_count} of 200 acknowledged documents, health {health}, {freshness}")


run_fault_scenario(check_election, 1, 3)
