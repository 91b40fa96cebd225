"""A leader whose Raft log hangs stops its working writes, although no successor can be elected without its vote.

Promise: a leader gives way only if it cannot write and another member can take over (failover.md).
Steps: three regions of one node. Kill west, and let each fsync of home's Raft log hang. Home's write-ahead log keeps working.
Expected: no minute without an acknowledged bulk, in home or in east.
--control leaves west running.
"""
import signal
import sys
import time

from _takeover import TAKEOVER_LIMIT_SECONDS

from common import Cluster, send_request, wait_until
from faults import FSYNC_HANG, Load, create_streams, observe_load, run_fault_scenario, set_fsync_delay

LEASE_EXPIRY_TIMEOUT_SECONDS = 55


def check_writes(cluster: Cluster) -> tuple[bool, str]:
    ports = [cluster.get_port(region) for region in ("home", "east")]
    load = Load(create_streams(cluster, 3), ports, [], timeout=2)

    def get_seconds_since_acknowledgement() -> float:
        return time.monotonic() - max(bulk.end for bulk in list(load.bulks) if bulk.statuses[201])

    if "--control" not in sys.argv:
        cluster.signal_members("west", signal.SIGKILL)
    if not observe_load(load, 20, "baseline")["complete"]:
        raise RuntimeError("no bulk was acknowledged before the fault")
    set_fsync_delay(cluster, "home-0", FSYNC_HANG, "/raft/")
    is_violated = (wait_until(lambda: get_seconds_since_acknowledgement() > 5, LEASE_EXPIRY_TIMEOUT_SECONDS) is not None
                   and wait_until(lambda: get_seconds_since_acknowledgement() < 5, TAKEOVER_LIMIT_SECONDS - 5) is None)
    gap_seconds = get_seconds_since_acknowledgement()
    views = [send_request(port, "GET", "/_failover")[1].get("leader") for port in ports]
    set_fsync_delay(cluster, "home-0", 0, "/raft/")
    load.stop()
    return is_violated, f"the last event was acknowledged {gap_seconds:.0f} s ago, and home and east name the leaders {views}"


run_fault_scenario(check_writes, 3, 1, "fsync")
