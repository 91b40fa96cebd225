"""A Raft leader whose Raft log cannot be synced stays the leader, so a killed data node's primaries are not replaced.

One region of four nodes, without a failover group. Only files under raft/ hang, as on a dedicated controller.
Expected: bulks are complete in the last 20 of 60 s, because two controllers and every shard's majority are healthy.
"""
import os
import time

from common import is_writable, send_request, wait_until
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


def check_primary_replacement(cluster):
    streams = create_streams(cluster, 12)
    slow_node = get_raft_leader(cluster)
    port = cluster.get_port(next(name for name in list_node_names(cluster) if name != slow_node))
    load = Load(streams, [port], [port], timeout=3)
    if not observe_load(load, 4, "baseline")["complete"] or not count_primaries(port).get("home-3"):
        raise RuntimeError("before the fault, no bulk was acknowledged or home-3 has no primary")
    set_fsync_delay(cluster, slow_node, int(os.environ.get("FSYNC_DELAY_MS", FSYNC_HANG)), "/raft/")
    cluster.run_command("kill", "home-3")
    start = time.monotonic()
    rollover_status = send_request(port, "POST", "/ev-0/_rollover", timeout=39)[0]
    time.sleep(max(0, start + 40 - time.monotonic()))
    last = observe_load(load, 20, "last 20 s")
    state = f"a rollover got status {rollover_status}; Raft leader {get_raft_leader(cluster)}, health {get_health(port)}, writable {is_writable(port)}"
    set_fsync_delay(cluster, slow_node, 0)
    load.stop()
    is_history_correct = wait_until(lambda: load.compare_contents(port) == (0, 0), 20) is not None and not load.count_wrong_reads()
    return last["complete"] < 0.9 * max(1, last["bulks"]) or not is_history_correct, (
        f"40 to 60 s into the hang on {slow_node}, {last['complete']} of {last['bulks']} bulks complete, items {last['items']}; {state}; "
        f"history correct: {is_history_correct}")


run_fault_scenario(check_primary_replacement, 1, 4, "fsync")
