"""A driver machine's programs: the benchmark, and a probe that times write outages."""

from __future__ import annotations

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import Client
from inventory import Fleet, Machine

PROBE_INTERVAL_SECONDS = 0.2
STALL_SECONDS = 1


def run_benchmark(fleet: Fleet, regions: list[str], log_directory: Path, java_options: str, options: list[str]) -> int:
    """Runs `convoy bench` against the data nodes of `regions`, and prints its lines with their Unix times."""
    client = Client(fleet)
    urls = ["--url=" + ",".join(map(fleet.get_url, fleet.list_machines(region, "data"))) for region in regions]
    security = [f"--ca-certificate={fleet.secrets}/ca.crt", f"--header=Authorization={client.authorization}"]
    process = subprocess.Popen(
        [fleet.convoy, "bench", "--balance-writes", *urls, *security, *options],
        env=os.environ | {"CONVOY_JAVA_OPTS": java_options},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    (log_directory / "process.pid").write_text(str(process.pid))
    for line in process.stdout or []:
        print(f"{time.time():.1f} {line}", end="", flush=True)
    return process.wait()


def probe_writes(fleet: Fleet, stream_pattern: str, duration_seconds: float) -> None:
    """Sends each region bulks with one event per stream, and prints each change of outcome and each stall.

    No benchmark may check these streams meanwhile, because it does not know the probe's events.
    """
    client = Client(fleet)
    nodes = [fleet.list_machines(region, "data")[-1] for region in fleet.regions]
    streams = [stream["name"] for stream in client.send_json(nodes[0], "GET", f"/_data_stream/{stream_pattern}")["data_streams"]]
    deadline = time.time() + duration_seconds
    with ThreadPoolExecutor(len(nodes)) as executor:
        list(executor.map(lambda node: probe_node(client, node, streams, deadline), nodes))


def probe_node(client: Client, node: Machine, streams: list[str], deadline: float) -> None:
    previous_outcome, acknowledged_count = "", 0
    while (start := time.time()) < deadline:
        source = json.dumps({"@timestamp": int(start * 1000), "shipment_id": "PROBE"})
        body = "".join(json.dumps({"create": {"_index": stream}}) + f"\n{source}\n" for stream in streams)
        try:
            items = json.loads(client.send_text(node, "POST", "/_bulk?timeout=2s", body, timeout_seconds=4))["items"]
            statuses = [item["create"]["status"] for item in items]
            acknowledged_count += statuses.count(201)
            outcome = str(sorted(set(statuses)))
        except OSError as error:
            outcome = str(error)
        if outcome != previous_outcome or (outcome == "[201]" and time.time() - start > STALL_SECONDS):
            print(f"{start:.1f} {time.time():.1f} {node.region} {outcome}", flush=True)
        previous_outcome = outcome
        time.sleep(PROBE_INTERVAL_SECONDS)
    print(f"{node.region} acknowledged {acknowledged_count} events in {len(streams)} streams", flush=True)
