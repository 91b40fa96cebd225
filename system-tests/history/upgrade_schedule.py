"""Starts a cluster on an earlier release, and upgrades one node before each fault, in seeded order."""
from __future__ import annotations

import concurrent.futures
import signal
from collections.abc import Sequence

import common
from clients import Node
from common import call_api, log_message, send_request, wait_until
from fault_schedule import RECOVERY_TIMEOUT_SECONDS, FaultSchedule

NEW_LAUNCHER = common.LAUNCHER


class MixedCluster(common.Cluster):
    """Starts each node with the release that it has reached."""
    old_launcher = ""

    def __init__(self, directory: str) -> None:
        super().__init__(directory)
        self.upgraded_names: set[str] = set()

    def run_command(self, *arguments: str, check: bool = True) -> None:
        names = [node["name"] for node in self.list_nodes(arguments[1])] if arguments[0] == "start" else []
        upgraded_names = self.upgraded_names.intersection(names)
        common.LAUNCHER, start_node = NEW_LAUNCHER, super().run_command
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: start_node("start", name), upgraded_names))
        common.LAUNCHER = self.old_launcher
        if upgraded_names != {arguments[-1]}:
            super().run_command(*arguments, check=check)


def use_old_release(launcher: str) -> None:
    """Makes `start_cluster` start the release of `launcher`."""
    common.Cluster, MixedCluster.old_launcher = MixedCluster, launcher


class UpgradeSchedule(FaultSchedule):
    cluster: MixedCluster

    def upgrade_node(self, node: Node) -> None:
        log_message("upgrading", node["name"])
        self.handle_disruption(node["name"])
        self.cluster.signal_members(node["name"], signal.SIGTERM)
        wait_until(lambda: not self.cluster.is_running(self.cluster.list_nodes(node["name"])[0]), 30)
        self.cluster.upgraded_names.add(node["name"])
        self.run_commands([("kill", node["name"]), ("start", node["name"])])
        self.wait_for_convergence()

    def inject_faults(self, names: Sequence[str], seconds: float) -> None:
        """The faults continue for `seconds` at the new feature level, with generations that freeze after 1 s."""
        old_level = call_api(self.nodes[0]["port"], "GET", "/_cluster/upgrade")["feature_level"]
        for node in self.generator.sample(self.nodes, len(self.nodes)):
            self.upgrade_node(node)
            super().inject_faults(names, 0)
        wait_until(lambda: all(send_request(node["port"], "GET", "/_cluster/upgrade")[1].get("feature_level", 0) > old_level
                               for node in self.nodes), RECOVERY_TIMEOUT_SECONDS, "the feature level rises")
        self.shorten_freeze_delay()
        super().inject_faults(names, seconds)
