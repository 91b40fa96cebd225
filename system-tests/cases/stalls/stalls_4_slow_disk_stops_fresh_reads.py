"""A primary whose fsync hangs keeps its role, and every copy of its shards in every region refuses max_staleness reads.

FSYNC_DELAY_MS (default -1: a hang) applies to one node that is not the Raft leader. Clients use only the other nodes.
Expected: max_staleness=2s reads succeed in the last 20 of 60 s, because the healthy majority holds every write.
"""
import os
import time

from common import count_documents, log_message
from faults import (
    FSYNC_HANG,
    Load,
    count_primaries,
    create_streams,
    get_health,
    get_raft_leader,
    list_node_names,
    observe_load,
    run_fault_scenario,
    set_fsync_delay,
)


def check_fresh_reads(cluster):
    streams = create_streams(cluster, 12)
    leader = get_raft_leader(cluster)
    slow_node = next(name for name in list_node_names(cluster) if name != leader)
    home, east = cluster.get_port(leader), cluster.get_port("east")
    load = Load(streams, [home], [home, east])
    if not observe_load(load, 6, "baseline")["reads"].get(200) or not count_primaries(home).get(slow_node):
        raise RuntimeError(f"before the fault, no read succeeded or {slow_node} has no primary")
    set_fsync_delay(cluster, slow_node, int(os.environ.get("FSYNC_DELAY_MS", FSYNC_HANG)))
    observe_load(load, 40, "first 40 s")
    last = observe_load(load, 20, "last 20 s")
    state = f"health {get_health(home)}, primaries {count_primaries(home)}"
    load.stop()
    time.sleep(2)
    plain_counts = [count_documents(port, "ev-*")[1:] for port in (home, east)]
    log_message("acknowledged", load.count_acknowledged(), "counted without max_staleness", plain_counts)
    set_fsync_delay(cluster, slow_node, 0)
    is_history_correct = load.verify_history(cluster, 15)
    return last["reads"].get(200, 0) < 0.9 * sum(last["reads"].values()) or not is_history_correct, (
        f"40 to 60 s into the fault on {slow_node}, reads by status {last['reads']}, {last['complete']} of {last['bulks']} bulks complete; {state}")


run_fault_scenario(check_fresh_reads, 2, 3, "fsync")
