#!/usr/bin/env python3
"""As check_linearizability.py, but the cluster starts on $CONVOY_LEVEL_3_RELEASE and is upgraded between the faults.

One node is upgraded after each fault, in seeded order. The faults then continue for --seconds at the new feature level,
with the effect of --freeze, which the old release refuses.
"""
import concurrent.futures
import os
import signal
import sys
import time
import traceback

import check_linearizability
from check_linearizability import check_record, parse_arguments, record_history
from fault_schedule import RECOVERY_TIMEOUT_SECONDS, FaultSchedule

import common
from common import call_api, log_message, send_request, wait_until

NEW_LAUNCHER, OLD_LAUNCHER = common.LAUNCHER, os.environ["CONVOY_LEVEL_3_RELEASE"]
OLD_FEATURE_LEVEL = 3


class MixedCluster(common.Cluster):
    """Starts each node with the release that it has reached."""

    def __init__(self, directory: str) -> None:
        super().__init__(directory)
        self.upgraded_names: set[str] = set()

    def run_command(self, *arguments: str, check: bool = True) -> None:
        names = [node["name"] for node in self.list_nodes(arguments[1])] if arguments[0] == "start" else []
        upgraded_names = self.upgraded_names.intersection(names)
        common.LAUNCHER, start_node = NEW_LAUNCHER, super().run_command
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda name: start_node("start", name), upgraded_names))
        common.LAUNCHER = OLD_LAUNCHER
        if upgraded_names != {arguments[-1]}:
            super().run_command(*arguments, check=check)


class UpgradeSchedule(FaultSchedule):
    def upgrade_node(self, node: dict) -> None:
        log_message("upgrading", node["name"])
        self.periods[-1]["end"] = time.monotonic()
        self.send_signal(node, signal.SIGTERM)
        wait_until(lambda: not self.cluster.is_running(self.cluster.list_nodes(node["name"])[0]), 30)
        self.cluster.upgraded_names.add(node["name"])
        self.run_commands([("kill", node["name"]), ("start", node["name"])])
        self.periods.append({"leader": self.wait_for_convergence(), "start": time.monotonic(), "end": float("inf")})

    def inject_faults(self, names: list[str], seconds: float) -> None:
        for node in self.generator.sample(self.nodes, len(self.nodes)):
            self.upgrade_node(node)
            super().inject_faults(names, 0.1)
        wait_until(lambda: all(send_request(node["port"], "GET", "/_cluster/upgrade")[1].get("feature_level", 0) > OLD_FEATURE_LEVEL
                               for node in self.nodes), RECOVERY_TIMEOUT_SECONDS, "the feature level rises")
        for node in self.nodes:
            call_api(node["port"], "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
        super().inject_faults(names, seconds)


if __name__ == "__main__":
    common.Cluster, check_linearizability.FaultSchedule = MixedCluster, UpgradeSchedule
    try:
        parsed_arguments = parse_arguments()
        record_history(parsed_arguments)
        sys.exit(check_record(parsed_arguments.record_directory))
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
