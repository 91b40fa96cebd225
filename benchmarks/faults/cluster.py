"""Starts a local cluster of three regions, and queries and signals its processes."""
from __future__ import annotations

import asyncio
import collections
import contextlib
import json
import os
import pathlib
import shutil
import subprocess
import tempfile
from collections.abc import AsyncIterator
from typing import Any

from http_client import Json, call_api, send_request, wait_until

REGIONS = ("home", "east", "west")
FSYNC_HANG = -1


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory, self.excluded_nodes = pathlib.Path(directory), set()
        self.members, self.ports = {}, {}

    def read_members(self) -> None:
        regions = json.loads((self.directory / "cluster.json").read_text())["regions"]
        self.members = {member["name"]: member for region in regions for member in [region["store"], *region["nodes"]]}
        self.ports = {node["name"]: int(node["url"].rsplit(":", 1)[1]) for region in regions for node in region["nodes"]}

    async def run_command(self, *arguments: Any) -> None:
        process = await asyncio.create_subprocess_exec(
            os.environ["CONVOY"], "local", *arguments, "--dir", str(self.directory), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE,
            env={**os.environ, "CONVOY_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -Xmx256m"})
        error_output = (await process.communicate())[1]
        if process.returncode:
            raise RuntimeError(f"local {arguments} exited with {process.returncode}: {error_output[-300:]}")
        self.read_members()

    def list_nodes(self, region: str) -> list[str]:
        return [name for name in self.ports if name.startswith(region)]

    def list_healthy_ports(self, region: str) -> list[int]:
        return [self.ports[name] for name in self.list_nodes(region) if name not in self.excluded_nodes]

    def get_port(self, region: str) -> int:
        return (self.list_healthy_ports(region) or [self.ports[region + "-0"]])[-1]

    def read_cpu_seconds(self, region: str) -> float:
        stats = [pathlib.Path(f"/proc/{self.members[name]['pid']}/stat").read_text().rsplit(")", 1)[1].split() for name in self.list_nodes(region)]
        return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")

    def send_signal(self, names: list[str], signal_number: int) -> None:
        for name in names:
            os.kill(self.members[name]["pid"], signal_number)

    async def stop_nodes(self, names: list[str], signal_number: int) -> None:
        async def have_exited() -> bool:
            paths = [pathlib.Path(f"/proc/{self.members[name]['pid']}/cmdline") for name in names]
            with contextlib.suppress(OSError):
                return not any(path.exists() and path.read_bytes() for path in paths)
        self.send_signal(names, signal_number)
        await wait_until(have_exited, 90, f"{names} have exited")

    def set_fsync_delay(self, name: str, delay_ms: int) -> None:
        path = self.directory / name / "fsync.rc"
        path.write_text(str(delay_ms))

    async def get_raft_leader(self, region: str) -> str:
        return (await call_api(self.get_port(region), "GET", "/_failover"))["controller"]

    async def select_node(self, region: str, role: str) -> str:
        """Role "raft" is the Raft leader, and "data" the node with the most primaries that is no controller."""
        if role == "raft":
            return await self.get_raft_leader(region)
        counts = await self.count_primaries(region)
        return max(self.list_nodes(region)[3:] or self.list_nodes(region), key=counts.__getitem__)

    async def count_primaries(self, region: str) -> collections.Counter[str]:
        """Counts the primaries of the write indices by node."""
        copies = (await call_api(self.get_port(region), "GET", "/ev-*/_checkpoints"))["copies"]
        streams = (await call_api(self.get_port(region), "GET", "/_data_stream"))["data_streams"]
        write_indices = {stream["indices"][-1]["index_name"] for stream in streams}
        return collections.Counter(copy["node"] for copy in copies if copy["role"] == "primary" and copy["index"] in write_indices)

    async def count_generations(self, region: str) -> int:
        return sum(len(stream["indices"]) for stream in (await call_api(self.get_port(region), "GET", "/_data_stream"))["data_streams"])

    async def is_green(self, name: str) -> bool:
        return (await send_request(self.ports[name], "GET", "/_cluster/health", timeout=20))[1].get("status") == "green"

    async def is_normal(self) -> bool:
        for region in REGIONS:
            state = (await send_request(self.get_port(region), "GET", "/_failover", timeout=3))[1]
            if state.get("incomplete", True) or not all(await asyncio.gather(*map(self.is_green, {
                    self.list_nodes(region)[-1], *self.excluded_nodes.intersection(self.list_nodes(region))}))):
                return False
        return True

    async def restore_leader(self) -> None:
        """An earlier run in the same directory may have left another region as the leader."""
        if (await call_api(self.get_port("home"), "GET", "/_failover"))["leader"] != "home":
            await wait_until(self.is_normal, 120, "every region is green")
            await self.promote_region("home")

    async def promote_region(self, region: str) -> Json:
        return await call_api(self.get_port(region), "POST", "/_failover/promote")


@contextlib.asynccontextmanager
async def start_cluster(node_count: int, directory: str | None = None) -> AsyncIterator[Cluster]:
    """Starts a cluster with the fsync shim. A given directory is reused, and its cluster is left running."""
    cluster = Cluster(directory or tempfile.mkdtemp(prefix="convoy-faults-"))
    shim_path = f"{cluster.directory}.fsync_shim.so"
    if not os.path.exists(shim_path):
        source_path = pathlib.Path(__file__).with_name("fsync_shim.c")
        subprocess.run([os.environ.get("CC", "cc"), "-shared", "-fPIC", "-O2", str(source_path), "-o", shim_path], check=True)
    os.environ["LD_PRELOAD"] = shim_path
    os.environ.setdefault("CONVOY_NODE_JAVA_OPTS", "-Xmx768m")
    try:
        await cluster.run_command("up", "--nodes", str(node_count), "--base-port", os.environ.get("BASE_PORT", "16000"))
        yield cluster
    finally:
        if not directory:
            await cluster.run_command("down")
            shutil.rmtree(cluster.directory)
            os.unlink(shim_path)


async def create_streams(cluster: Cluster, stream_count: int, settings: Json | None = None) -> None:
    port = cluster.get_port("home")
    await call_api(port, "PUT", "/_index_template/ev", {"index_patterns": ["ev-*"], "data_stream": {}, "template": {
        "settings": settings or {}, "mappings": {"properties": {
            "@timestamp": {"type": "date"}, "bulk": {"type": "long"}, "stream": {"type": "long"}, "note": {"type": "text"}}}}})
    await asyncio.gather(*(send_request(port, "PUT", f"/_data_stream/ev-{number}", timeout=90) for number in range(stream_count)))
    await asyncio.sleep(2)
    await wait_until(cluster.is_normal, 120, "every region is green")
