"""Without a group, one paused node of the follower makes the leader refuse reads with max_staleness.

Promise: A lease outlasts a controller failover in the cluster that grants it. `incomplete` means that another cluster may have taken writes.
Steps: two regions of three nodes. Pause east's Raft leader for 6 s, up to 15 times, while home is read with max_staleness=30s.
Expected: every read gets 200. Actual: after some pauses home says that it may lack a former leader's writes, and answers 503.
--control pauses another node of east.
This case depends on timing.
"""
import os
import signal
import sys
import time

from common import count_documents, log_message, wait_until
from faults import create_streams, get_health, get_raft_leader, list_node_names, run_fault_scenario

PAUSE_COUNT = 15
PAUSE_SECONDS = 6


def check_reads(cluster):
    home = cluster.get_port("home")
    create_streams(cluster, 1)
    wait_until(lambda: count_documents(home, "ev-0", "max_staleness=30s")[0] == 200, 60, "home is complete")
    for pause_number in range(1, PAUSE_COUNT + 1):
        time.sleep(3)
        name = raft_leader = get_raft_leader(cluster, "east")
        if "--control" in sys.argv:
            name = next(other for other in list_node_names(cluster, "east") if other != raft_leader)
        pid, refusals, start = cluster.list_nodes(name)[0]["pid"], [], time.monotonic()
        log_message("pausing", name)
        os.kill(pid, signal.SIGSTOP)
        try:
            while time.monotonic() - start < PAUSE_SECONDS:
                status, _, reason = count_documents(home, "ev-0", "max_staleness=30s")
                if status == 503 and "former leader" in reason:
                    refusals.append(round(time.monotonic() - start, 1))
                time.sleep(0.03)
        finally:
            os.kill(pid, signal.SIGCONT)
        if refusals:
            return True, f"home refused {len(refusals)} reads as incomplete, {refusals[0]} to {refusals[-1]} s into pause {pause_number}"
        wait_until(lambda: get_health(cluster.get_port("east")) == "green", 60, "east is green")
    return False, f"home stayed complete during {PAUSE_COUNT} pauses"


run_fault_scenario(check_reads, 2, 3)
