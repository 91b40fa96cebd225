"""A majority of the nodes returns from snapshots, and health is green although the object store holds later writes.

Promise: While the leader may lack acknowledged writes, every read reports incomplete, and max_staleness gets 503.
Steps: those of repair-1, with a flush after the later writes.
Expected: health that is not green and no complete read until accept_loss, after which a restart needs no operator.
Actual: 100 of 200, complete and green.
--control restarts the killed nodes on their own disks.
"""
from _journal import IS_CONTROL, index_documents, save_snapshot

from common import call_api, count_documents, is_writable, send_request, wait_until
from faults import get_health, run_fault_scenario


def check_detection(cluster):
    port = cluster.get_port("home-0")

    def get_observation():
        return *count_documents(port, "accounts", "max_staleness=2s")[:2], get_health(port)

    def is_restore_detected():
        return bool(send_request(port, "GET", "/_failover")[1].get("unproven_epochs")) and is_writable(port)

    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100)}, "refresh=true")
    wait_until(lambda: get_health(port) == "green", 30, "green health")
    cluster.run_command("kill", "home-2")
    index_documents(port, "accounts", {0: {"serial": 0}})
    save_snapshot(cluster, ("home-0", "home-1"))
    index_documents(port, "accounts", {serial: {"serial": serial} for serial in range(100, 200)})
    send_request(port, "POST", "/accounts/_flush", timeout=70)
    wait_until(lambda: any(copy.get("stored_checkpoint", 0) >= 200 for copy in send_request(
        port, "GET", "/accounts/_checkpoints")[1].get("copies", [])), 90, "the store holds the later writes")
    if not IS_CONTROL:
        cluster.run_command("kill", "home")
        cluster.restore_data(("home-0", "home-1"))
        cluster.run_command("start", "home")
        wait_until(lambda: count_documents(port, "accounts")[1] == 100, 90, "the restored shard serves reads")
        if not wait_until(is_restore_detected, 40) or wait_until(lambda: get_observation()[0] == 200 or get_health(port) == "green", 10):
            return True, f"status, count and health with 200 acknowledged documents: {get_observation()}"
        call_api(port, "POST", "/_failover/accept_loss")
    cluster.run_command("kill", "home")
    cluster.run_command("start", "home")
    expected = (200, 200 if IS_CONTROL else 100, "green")
    has_recovered = wait_until(lambda: get_observation() == expected, 90) and not wait_until(is_restore_detected, 5)
    return not has_recovered, f"status, count and health after the last restart: {get_observation()}, expected {expected}"


run_fault_scenario(check_detection, 1, 3)
