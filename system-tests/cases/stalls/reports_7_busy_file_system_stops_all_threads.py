"""A node maps a file for writing, so a file system that delays writes stops all its threads at the next safepoint.

Promise: a node with a slow disk keeps answering.
Steps: list the mappings of a running node. Freezing the file system itself would need root.
Expected: no shared, writable mapping of a file. Actual: the JVM's file of counters.
"""
import pathlib

from common import Cluster, run_scenario
from faults import skip_case


def check_mappings(cluster: Cluster) -> tuple[bool, str]:
    lines = pathlib.Path(f"/proc/{cluster.list_nodes()[0]['pid']}/maps").read_text().splitlines()
    paths = [fields[5] for fields in map(str.split, lines) if fields[1] == "rw-s" and len(fields) == 6]
    return bool(paths), f"of {len(lines)} mappings, these are of writable files: {paths}"


if not pathlib.Path("/proc/self/maps").exists():
    skip_case("the system has no /proc")
run_scenario(check_mappings, 1, 1)
