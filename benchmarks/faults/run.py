"""The state of one fault."""
import asyncio
import time

from cluster import Cluster
from http_client import get_time
from load import Load


class Run:
    """The state of one fault. A fault function calls begin_fault at the injection, and end_fault when it has undone it."""

    def __init__(self, cluster: Cluster, load: Load) -> None:
        self.cluster, self.load, self.notes = cluster, load, {}
        self.start = self.repaired_at = None
        self.first_bulk = len(load.bulks)

    async def exclude_nodes(self, names: list[str]) -> None:
        self.cluster.excluded_nodes.update(names)
        self.notes["targets"] = [*self.notes.get("targets", []), *names]
        await asyncio.sleep(1)

    async def select_target(self, region: str, role: str) -> str:
        name = await self.cluster.select_node(region, role)
        self.notes["primaries_before"] = (await self.cluster.count_primaries(region))[name]
        await self.exclude_nodes([name])
        return name

    def begin_fault(self) -> None:
        self.start, self.notes["began_at"] = get_time(), time.strftime("%H:%M:%S")

    def end_fault(self) -> None:
        self.repaired_at = get_time()
