"""The machines of a fleet, and the files and ports that its programs share."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path

NODE_ROLES = ("controller", "data")
ROLES = (*NODE_ROLES, "store", "driver")
ZONE_COUNT = 3
CONTROLLER_COUNT = 3


@dataclass(frozen=True)
class Machine:
    host: str
    role: str
    region: str


def read_machines(path: Path) -> list[Machine]:
    """Parses lines of the form HOST ROLE REGION."""
    machines = []
    for line in filter(str.strip, path.read_text().splitlines()):
        fields = line.split()
        if len(fields) != 3 or fields[1] not in ROLES:
            raise SystemExit(f"{path}: expected HOST ROLE REGION with a role from {ROLES}, got {line!r}")
        machines.append(Machine(*fields))
    return machines


@dataclass(frozen=True)
class Fleet:
    """`directory` has the same content on every machine: inventory.txt, convoy/ (a release), minio and secrets/."""

    directory: Path
    machines: list[Machine]
    base_port: int

    @property
    def convoy(self) -> Path:
        return self.directory / "convoy/bin/convoy"

    @property
    def secrets(self) -> Path:
        return self.directory / "secrets"

    @property
    def regions(self) -> list[str]:
        """The first region leads."""
        return list(dict.fromkeys(machine.region for machine in self.machines if machine.role in NODE_ROLES))

    @property
    def store_port(self) -> int:
        return self.base_port + 2

    @property
    def echo_port(self) -> int:
        return self.base_port + 3

    def find_machine(self, host: str) -> Machine:
        for machine in self.machines:
            if machine.host == host:
                return machine
        raise SystemExit(f"the inventory has no host {host!r}")

    def list_machines(self, region: str, *roles: str) -> list[Machine]:
        return [machine for machine in self.machines if machine.region == region and machine.role in roles]

    def list_nodes(self, region: str) -> list[Machine]:
        """Lists dedicated controllers first. The first three nodes form the region's Raft group."""
        return self.list_machines(region, "controller") + self.list_machines(region, "data")

    def list_controllers(self, region: str) -> list[Machine]:
        return self.list_nodes(region)[:CONTROLLER_COUNT]

    def get_node_name(self, node: Machine) -> str:
        return f"{node.region}-{self.list_nodes(node.region).index(node)}"

    def get_zone(self, node: Machine) -> str:
        return f"{node.region}-{self.list_nodes(node.region).index(node) % ZONE_COUNT}"

    def get_http_address(self, node: Machine) -> str:
        return f"{node.host}:{self.base_port}"

    def get_url(self, node: Machine) -> str:
        return f"https://{self.get_http_address(node)}"

    def get_transport_address(self, node: Machine) -> str:
        return f"{node.host}:{self.base_port + 1}"

    def list_store_urls(self, region: str) -> list[str]:
        return [f"http://{store.host}:{self.store_port}" for store in self.list_machines(region, "store")]

    def select_store_url(self, region: str, node: Machine) -> str:
        """Distributes the nodes over the machines of the store, each of which serves every object."""
        urls = self.list_store_urls(region)
        return urls[self.machines.index(node) % len(urls)]
