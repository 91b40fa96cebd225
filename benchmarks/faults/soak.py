"""Samples the resources of nodes while generations roll over, are sealed and expire."""
import asyncio
import os
import pathlib

from cluster import Cluster, create_streams
from http_client import Json, call_api, get_time, log_message, send_request
from region_faults import roll_streams_over
from report import summarize_requests
from run import Run
from verification import verify_history


async def sample_resources(cluster: Cluster, name: str) -> Json:
    metrics = (await send_request(cluster.ports[name], "GET", "/metrics"))[1].get("text", "").splitlines()

    def sum_series(prefix: str, label: str = "") -> float:
        return sum(float(line.rsplit(" ", 1)[1]) for line in metrics if line.startswith(prefix + "{") and label in line)
    process = pathlib.Path(f"/proc/{cluster.members[name]['pid']}")
    return {"heap_mb": round(sum_series("jvm_memory_used_bytes", 'area="heap"') / 1e6), "copies": round(sum_series("convoy_copies")),
            "rss_mb": int((process / "statm").read_text().split()[1]) * 4096 // 10**6, "open_files": len(os.listdir(process / "fd")),
            "mappings": (process / "maps").read_text().count("\n"), "threads": len(os.listdir(process / "task")),
            "files": await asyncio.to_thread(count_files, cluster.members[name]["data_dir"])}


def count_files(directory: str) -> int:
    return sum(len(names) for _, _, names in os.walk(directory))


async def run_soak(run: Run) -> None:
    """Rolls each stream over every 10 s, seals after 5 s and deletes after 90 s. Run it last: it replaces the template."""
    cluster, port = run.cluster, run.cluster.get_port("home")
    await call_api(port, "PUT", "/_ilm/policy/fast", {"policy": {"phases": {
        "hot": {"actions": {"rollover": {"max_age": "10s"}}}, "delete": {"min_age": "90s", "actions": {"delete": {}}}}}})
    await create_streams(cluster, len(run.load.streams), {"index.lifecycle.name": "fast", "index.compaction.seal_delay": "5s"})
    await roll_streams_over(run)
    run.begin_fault()
    for _ in range(int(os.environ.get("SOAK_MINUTES", "10"))):
        start, first_bulk = get_time(), len(run.load.bulks)
        await asyncio.sleep(60)
        summary = summarize_requests(run.load, start, get_time() - 2)
        run.notes.setdefault("minutes", []).append({
            "unverified": await verify_history(run.load, run.load.bulks[first_bulk:-40]),
            **{kind: [summary[kind][field] for field in ("p50_s", "p99_s", "failed")] for kind in ("write", "write_ids", "east_fresh")},
            **{name: await sample_resources(cluster, name) for name in ("home-0", "east-0")},
            "store_files": await asyncio.to_thread(count_files, cluster.members["home-store"]["data_dir"])})
        log_message(run.notes["minutes"][-1])
    run.first_bulk = len(run.load.bulks) - 40
