"""A primary that is saturated below the target rate never causes a rollover, although other nodes are idle.

The primary of one stream shares a core with twelve busy loops, and the target rate is twice what it accepts.
Expected: the stream gets a primary on another node, and holds every acknowledged event once. Linux only.
"""
import os
import subprocess
import sys

from common import Cluster, call_api, log_message, wait_until
from faults import Load, create_streams, list_backing_indices, list_node_names, observe_load, run_fault_scenario

COMPETITOR_COUNT, MEASURED_SECONDS = 12, 10


def set_target_rate(port: int, rate: int) -> None:
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.rollover.target_shard_write_rate": rate}})


def list_write_primaries(port: int) -> set[str]:
    index = list_backing_indices(port, "ev-0")[-1]
    return {copy["node"] for copy in call_api(port, "GET", f"/{index}/_checkpoints")["copies"] if copy["role"] == "primary"}


def check_relief(cluster: Cluster) -> tuple[bool, str]:
    set_target_rate(cluster.get_port("home"), 1_000_000_000)
    streams = create_streams(cluster, 1)
    (primary,) = list_write_primaries(cluster.get_port("home"))
    ports = [cluster.get_port(name) for name in list_node_names(cluster) if name != primary]
    competitors = [subprocess.Popen([sys.executable, "-c", "import time\nend = time.time() + 120\nwhile time.time() < end: pass"])
                   for _ in range(COMPETITOR_COUNT)]
    try:
        core = str(max(os.sched_getaffinity(0)))
        for pid in (cluster.list_nodes(primary)[0]["pid"], *(process.pid for process in competitors)):
            subprocess.run(["taskset", "-a", "-p", "-c", core, str(pid)], capture_output=True, check=False)
        load = Load(streams, ports * 4, ports[:1], bulk_size=1000, interval=0.01, note_bytes=200, timeout=30)
        observe_load(load, 5, "warm-up")
        accepted_rate = observe_load(load, MEASURED_SECONDS, "saturated")["items"].get(201, 0) // MEASURED_SECONDS
        if not accepted_rate:
            raise RuntimeError(f"{primary} accepted no event")
        set_target_rate(ports[0], 2 * accepted_rate)
        seconds = wait_until(lambda: bool(list_write_primaries(ports[0]) - {primary}), 60)
        observe_load(load, MEASURED_SECONDS, "afterwards")
        primaries = sorted(list_write_primaries(ports[0]))
    finally:
        for process in competitors:
            process.kill()
            process.wait()
    log_message("saturated:", primary, "primaries:", primaries)
    is_history_correct = load.verify_history(cluster)
    return seconds is None or not is_history_correct, f"primaries {primaries} after {seconds} s; correct history: {is_history_correct}"


# With a worker for each client, no write would wait in the queue.
os.environ["CONVOY_NODE_JAVA_OPTS"] += " -XX:ActiveProcessorCount=2"
run_fault_scenario(check_relief, 1, 6)
