#!/usr/bin/env python3
"""Offers one stream more writes or searches than one replica set takes, on nodes with cores of their own.

Usage: measure_bursts.py [--convoy bin/convoy] [--nodes 12] [--cores-per-node 2] -- BENCH_OPTION...
It starts one region, and runs `convoy bench` on the remaining cores of its affinity mask. Every 5 s it prints the driver's
progress, and the primaries and search replicas of the write index. Linux only. The exit status is the driver's.
"""
import argparse
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import urllib.request


def pin_process(pid: int, cores: list[int]) -> None:
    subprocess.run(["taskset", "-a", "-p", "-c", ",".join(map(str, cores)), str(pid)], capture_output=True, check=False)


def describe_write_index(url: str) -> str:
    try:
        with urllib.request.urlopen(url + "/_cat/shards?format=json", timeout=3) as response:
            copies = json.load(response)
    except OSError as error:
        return f"no shards: {error}"
    index = max((copy["index"] for copy in copies), default="")
    copies = [copy for copy in copies if copy["index"] == index]
    shard_count = sum(copy["prirep"] == "p" for copy in copies)
    return f"generation {index[-3:]}, {shard_count} shards, {len(copies) - 3 * shard_count} search replicas"


def run_driver(options: argparse.Namespace, directory: str) -> int:
    cores, width = sorted(os.sched_getaffinity(0)), options.cores_per_node
    manifest = json.loads((pathlib.Path(directory) / "cluster.json").read_text())
    region, driver_cores = manifest["regions"][0], cores
    if len(cores) > options.nodes * width:
        driver_cores = cores[options.nodes * width:]
        for number, node in enumerate(region["nodes"]):
            pin_process(node["pid"], cores[number * width:(number + 1) * width])
    else:
        print(f"all processes share {len(cores)} cores", file=sys.stderr)
    for process in (manifest["emulator"], region["store"]):
        pin_process(process["pid"], driver_cores)
    os.sched_setaffinity(0, driver_cores)
    command = [options.convoy, "bench", "--url=" + ",".join(node["url"] for node in region["nodes"]), "--streams=1", "--preload=1000",
               "--search-seconds=0", "--no-rollover", *options.bench_options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, env={**os.environ, "CONVOY_JAVA_OPTS": "-Xmx" + options.heap}) as driver:
        for line in driver.stderr or ():
            is_progress = line.startswith(("warm-up", "measured"))
            print(line.strip(), describe_write_index(region["nodes"][-1]["url"]) if is_progress else "", sep="; ", flush=True)
    return driver.returncode


def run_main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--convoy", default="bin/convoy")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--heap", default="4g", help="of each node, and of the driver")
    parser.add_argument("--base-port", default="16000")
    parser.add_argument("bench_options", nargs="*", metavar="BENCH_OPTION")
    options = parser.parse_args()
    os.environ["CONVOY_NODE_JAVA_OPTS"] = f"-Xms{options.heap} -Xmx{options.heap} -XX:ActiveProcessorCount={options.cores_per_node}"
    with tempfile.TemporaryDirectory(prefix="convoy-bursts-") as directory:
        try:
            subprocess.run([options.convoy, "local", "up", "--regions=1", f"--nodes={options.nodes}", "--base-port", options.base_port,
                            "--dir", directory], stdout=subprocess.DEVNULL, check=True)
            return run_driver(options, directory)
        finally:
            subprocess.run([options.convoy, "local", "down", "--dir", directory], stdout=subprocess.DEVNULL, check=False)


if __name__ == "__main__":
    sys.exit(run_main())
