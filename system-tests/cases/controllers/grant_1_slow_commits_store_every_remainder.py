"""With Raft commits of 6 s, one change of a setting leaves no region writable for as long as the disk stays slow.

Promises: a slow disk costs the leader no lease (stalls-1), and another region takes writes within a minute.
Steps: three regions of one node. Delay each fsync of home's Raft log by 3 s, which makes a commit take 6 s, and change a cluster setting.
Expected: no minute without an acknowledged bulk, in home or in a successor.
--control changes no setting.
"""
import sys
import time

from _takeover import TAKEOVER_LIMIT_SECONDS

from common import Cluster, send_request, wait_until
from faults import Load, create_streams, observe_load, run_fault_scenario, set_fsync_delay

FSYNC_DELAY_MS = 3000
LEASE_EXPIRY_TIMEOUT_SECONDS = 30


def check_writes(cluster: Cluster) -> tuple[bool, str]:
    ports = [cluster.get_port(region) for region in ("home", "east", "west")]
    load = Load(create_streams(cluster, 3), ports, [], timeout=2)

    def get_seconds_since_acknowledgement() -> float:
        return time.monotonic() - max(bulk.end for bulk in list(load.bulks) if bulk.statuses[201])

    if not observe_load(load, 10, "baseline")["complete"]:
        raise RuntimeError("no bulk was acknowledged before the fault")
    set_fsync_delay(cluster, "home-0", FSYNC_DELAY_MS, "/raft/")
    if "--control" not in sys.argv:
        send_request(ports[0], "PUT", "/_cluster/settings", {"persistent": {"cluster.undelete.period": "23h"}}, timeout=60)
    is_violated = (wait_until(lambda: get_seconds_since_acknowledgement() > 5, LEASE_EXPIRY_TIMEOUT_SECONDS) is not None
                   and wait_until(lambda: get_seconds_since_acknowledgement() < 5, TAKEOVER_LIMIT_SECONDS - 5) is None)
    gap_seconds = get_seconds_since_acknowledgement()
    views = [send_request(port, "GET", "/_failover")[1].get("leader") for port in ports]
    set_fsync_delay(cluster, "home-0", 0, "/raft/")
    if not load.verify_history(cluster, 90):
        return True, "a region lacks an acknowledged event, or holds a refused one"
    return is_violated, f"the last event was acknowledged {gap_seconds:.0f} s ago, and the regions name the leaders {views}"


run_fault_scenario(check_writes, 3, 1, "fsync")
