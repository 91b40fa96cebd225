"""Seeded faults of history_check.py. The seed fixes the faults and their durations, but not which region leads."""
import contextlib
import os
import random
import signal
import time

from common import is_writable, log_message
from faults import get_health

REGIONS = ("home", "east", "west")
FAULT_NAMES = ("isolate_region", "isolate_and_kill", "kill_region", "pause_region", "partition_pair", "partition_one_way",
               "kill_node", "pause_node", "isolate_node", "slow_link", "pause_follow", "switchover", "stop_node",
               "kill_store", "slow_node")
# These run only if --faults names them. erase_node needs three nodes, and may lose writes together with change_replicas.
OPTIONAL_FAULT_NAMES = ("erase_node", "drain_node", "change_replicas")


class FaultInjector:
    def __init__(self, cluster, history, nodes, seed, fault_names):
        self.cluster, self.history, self.nodes, self.fault_names = cluster, history, nodes, fault_names
        self.generator = random.Random(seed)
        self.leader = "home"

    def run_command(self, *arguments):
        start = self.history.get_time()
        self.cluster.run_command(*arguments, check=False)
        self.history.add_entry(kind="fault", start=start, end=self.history.get_time(), arguments=arguments)

    def send_operator_request(self, node, path, method="POST", body=None):
        self.history.send_recorded("operator", node, method, path, body, timeout=25)

    def find_leader(self):
        self.leader = next((node["region"] for node in self.nodes if is_writable(node["port"])), self.leader)
        return self.leader

    def stop_node(self, node_name):
        """Sends SIGTERM, and returns the function that starts the node again."""
        pid = self.cluster.list_nodes(node_name)[0]["pid"]
        if pid:
            log_message("SIGTERM", node_name)
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        return lambda: [self.run_command(command, node_name) for command in ("kill", "start")]

    def erase_node(self, node):
        """Erases a disk only while its region is green, so that the other voters hold every acknowledged write."""
        if get_health(node["port"]) != "green":
            return lambda: None
        self.run_command("kill", node["name"])
        self.cluster.erase_data(node["name"])
        return lambda: self.run_command("start", node["name"])

    def start_fault(self):
        """Returns the function that ends the fault."""
        name = self.generator.choice(self.fault_names)
        leader = self.find_leader()
        followers = [region for region in REGIONS if region != leader]
        self.generator.shuffle(followers)
        region, *others = [leader, *followers] if self.generator.random() < 0.75 else [*followers, leader]
        if name in ("pause_follow", "switchover"):
            region = followers[0]
        node = self.generator.choice([node for node in self.nodes if node["region"] == region])
        if name == "switchover":
            self.send_operator_request(node, "/_failover/promote")
            return lambda: None
        if name == "pause_follow":
            target = self.generator.choice(["ev-main", "ev-wide", "doc-main"])
            self.send_operator_request(node, f"/{target}/_ccr/pause_follow")
            return lambda: self.send_operator_request(node, f"/{target}/_ccr/resume_follow")
        if name == "stop_node":
            return self.stop_node(node["name"])
        if name == "erase_node":
            return self.erase_node(node)
        if name == "drain_node":
            self.send_operator_request(node, f"/_nodes/{node['name']}/_drain")
            return lambda: self.send_operator_request(node, f"/_nodes/{node['name']}/_drain", "DELETE")
        if name == "change_replicas":
            self.send_operator_request(node, "/ev-main,ev-wide,doc-main,doc-wide,doc-conditional/_settings", "PUT", {
                "number_of_replicas": self.generator.choice([0, 2, 2, 4]), "number_of_search_replicas": self.generator.randrange(3)})
            return lambda: None
        isolation = [("partition", region, other) for other in others]
        start_commands, end_commands = {
            "isolate_region": (isolation, [("heal",)]),
            "isolate_and_kill": ([*isolation, ("kill", region)], [("heal",), ("start", region)]),
            "kill_region": ([("kill", region)], [("start", region)]),
            "pause_region": ([("pause", region)], [("resume", region)]),
            "partition_pair": (isolation[:1], [("heal",)]),
            "partition_one_way": ([(*command, "--one-way") for command in isolation], [("heal",)]),
            "kill_node": ([("kill", node["name"])], [("start", node["name"])]),
            "pause_node": ([("pause", node["name"])], [("resume", node["name"])]),
            "isolate_node": ([("partition", node["name"], region if len(self.nodes) > 3 else others[0])], [("heal",)]),
            "kill_store": ([("kill", f"{region}-store")], [("start", f"{region}-store")]),
            "slow_node": ([("link", node["name"], region, "--round-trip", "200ms", "--fail-rate", "0.3")],
                          [("link", node["name"], region)]),
            "slow_link": ([("link", region, others[0], "--round-trip", "600ms", "--fail-rate", "0.2")],
                          [("link", region, others[0])]),
        }[name]
        for command in start_commands:
            self.run_command(*command)
        return lambda: [self.run_command(*command) for command in end_commands]

    def inject_faults(self, seconds):
        """Runs rounds of one fault, or two that overlap. Every fault has ended when it returns."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(self.generator.choice([0.5, 2, 8, 18]))
            end_functions = []
            for _ in range(self.generator.choice([1, 1, 2])):
                end_functions.append(self.start_fault())
                time.sleep(self.generator.choice([3, 10, 19, 24]))
            for end_fault in end_functions:
                end_fault()
                time.sleep(self.generator.choice([0, 1, 3]))
        for node in self.nodes:
            self.send_operator_request(node, "/ev-main,ev-wide,doc-main/_ccr/resume_follow")
