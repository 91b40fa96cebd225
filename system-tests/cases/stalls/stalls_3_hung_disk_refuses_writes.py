"""A node whose fsync hangs keeps its primaries, which answer 429 once its log queue is full.

The queue limit is an eighth of the heap, at most 128 MiB. The script fills it with 4 KB events, 600 MB at most.
Expected: bulks through the healthy nodes are complete in the last 20 of 60 s.
"""
import time

from common import is_writable, log_message, wait_until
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


def check_writes(cluster):
    streams = create_streams(cluster, 12)
    leader = get_raft_leader(cluster)
    slow_node = next(name for name in list_node_names(cluster) if name != leader)
    ports = [cluster.get_port(name) for name in list_node_names(cluster) if name != slow_node]
    load = Load(streams, ports, ports, bulk_size=240, note_bytes=4000, timeout=5)
    if not observe_load(load, 5, "baseline")["complete"] or not count_primaries(ports[0]).get(slow_node):
        raise RuntimeError(f"before the fault, no bulk was acknowledged or {slow_node} has no primary")
    set_fsync_delay(cluster, slow_node, FSYNC_HANG)
    start, initial_count = time.monotonic(), load.count_acknowledged()
    waited = wait_until(lambda: load.bulks[-1].statuses[201] < 240 or load.count_acknowledged() - initial_count > 150_000, 40)
    log_message(f"first incomplete bulk, or 150,000 events, after {waited} s and {load.count_acknowledged() - initial_count} events")
    load.interval = 0.5
    time.sleep(max(0, start + 40 - time.monotonic()))
    last = observe_load(load, 20, "last 20 s")
    state = f"health {get_health(ports[0])}, primaries {count_primaries(ports[0])}, writable {is_writable(cluster.get_port(slow_node))}"
    set_fsync_delay(cluster, slow_node, 0)
    observe_load(load, 10, "after the fault")
    is_history_correct = load.verify_history(cluster, 20)
    return last["complete"] < 0.9 * max(1, last["bulks"]) or not is_history_correct, (
        f"40 to 60 s into the hang on {slow_node}, {last['complete']} of {last['bulks']} bulks complete, items {last['items']}; {state}")


run_fault_scenario(check_writes, 1, 3, "fsync")
