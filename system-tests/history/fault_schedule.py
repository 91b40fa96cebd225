"""Short, frequent faults and an operator's maintenance requests. The seed fixes the choices, but not which region leads."""
import contextlib
import math
import os
import random
import shutil
import signal
import subprocess
import time

from clients import SHARED_TARGETS
from common import is_reconciled, is_writable, log_message, restore_snapshot, send_request, wait_until
from restores import take_over_store

NODE_FAULTS = ("kill_node", "stop_node", "pause_node", "throttle_node", "isolate_node", "partition_nodes", "reset_connections",
               "slow_node", "drain_node", "kill_store")
REGION_FAULTS = ("switchover", "failover", "double_failover", "restart_region", "reset_region_link", "isolate_follower",
                 "crash_during_merge")
# These run only if --faults names them. restore_region needs a failover group, and the other two need three nodes.
DISK_FAULTS = ("restore_region", "restore_node", "erase_node")
RECOVERY_TIMEOUT_SECONDS = 120
# A new search replica waits while its only possible node is impaired, which lasts about 150 s after a second throttling.
GREEN_TIMEOUT_SECONDS = 240
ACCEPT_LOSS_DELAY_SECONDS = 20


class FaultSchedule:
    def __init__(self, cluster, nodes, seed):
        self.cluster, self.nodes, self.generator = cluster, nodes, random.Random(seed)
        self.regions = sorted({node["region"] for node in nodes})
        self.periods = [{"leader": "home", "start": 0, "end": math.inf}]
        # A context manager inside which no client writes. Without one, a leader is restored only after a switchover.
        self.suspend_writes = None
        self.saved_region, self.saved_node = None, None

    def send_operator_request(self, node, method, path):
        status = send_request(node["port"], method, path, timeout=45)[0]
        log_message(node["name"], method, path, status)
        return status

    def send_signal(self, node, signal_number):
        with contextlib.suppress(ProcessLookupError):
            os.kill(self.cluster.list_nodes(node["name"])[0]["pid"], signal_number)

    def run_maintenance(self, stop_event):
        while not stop_event.wait(random.uniform(0.1, 1)):
            target = random.choice(SHARED_TARGETS) + random.choice(["", f"-rare{random.randrange(6)}"])
            endpoint = random.choice(["_flush", "_forcemerge"] + ["_rollover"] * 2 * target.startswith("ev"))
            node = random.choice([node for node in self.nodes if node["region"] == self.periods[-1]["leader"]])
            send_request(node["port"], "POST", f"/{target}/{endpoint}", timeout=2)

    def inject_node_fault(self, name):
        region = self.generator.choice([self.periods[-1]["leader"], *self.regions])
        node, peer = self.generator.sample([node for node in self.nodes if node["region"] == region], 2)
        seconds, node_name = self.generator.choice([0.5, 2, 3, 5, 8]), node["name"]
        if name in ("pause_node", "throttle_node"):
            log_message(name, node_name, seconds)
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                self.send_signal(node, signal.SIGSTOP)
                time.sleep(seconds if name == "pause_node" else random.uniform(0.05, 0.7))
                self.send_signal(node, signal.SIGCONT)
                time.sleep(0.02)
            return
        if name == "drain_node":
            self.send_operator_request(peer, "POST", f"/_nodes/{node_name}/_drain")
            time.sleep(seconds)
            self.send_operator_request(peer, "DELETE", f"/_nodes/{node_name}/_drain")
            return
        if name == "stop_node":
            self.send_signal(node, signal.SIGTERM)
        direction = self.generator.choice([(), ("--one-way",)])
        start_commands, end_commands = {
            "kill_node": ([("kill", node_name)], [("start", node_name)]),
            "stop_node": ([], [("kill", node_name), ("start", node_name)]),
            "isolate_node": ([("partition", *self.generator.sample([node_name, region], 2), *direction)], [("heal",)]),
            "partition_nodes": ([("partition", node_name, peer["name"], *direction)], [("heal",)]),
            "reset_connections": ([("link", node_name, region, "--round-trip", "30ms", "--fail-rate", "0.9")],
                                  [("link", node_name, region)]),
            "slow_node": ([("link", node_name, region, "--round-trip", "600ms")], [("link", node_name, region)]),
            "kill_store": ([("kill", f"{region}-store")], [("start", f"{region}-store")]),
        }[name]
        self.run_commands(start_commands)
        time.sleep(seconds)
        self.run_commands(end_commands)

    def replace_leader(self, leader, stop_command):
        """Cuts the leader off so that it gets a tail, stops it, and lets it return once its successor has taken writes."""
        others = [node for node in self.nodes if node["region"] != leader]
        self.run_commands([("partition", leader, region) for region in self.regions if region != leader])
        time.sleep(self.generator.choice([1, 4, 8]))
        # Without a group, a former leader that still runs would acknowledge writes beside its successor.
        stop_command = "kill" if len(self.regions) == 2 else stop_command
        if stop_command:
            self.cluster.run_command(stop_command, leader)
        if len(self.regions) == 2:
            wait_until(lambda: self.send_operator_request(others[0], "POST", "/_failover/promote") == 200,
                       RECOVERY_TIMEOUT_SECONDS, "a promotion")
        wait_until(lambda: any(is_writable(node["port"]) for node in others), RECOVERY_TIMEOUT_SECONDS, "another region is writable")
        successor = next((node["region"] for node in others if is_writable(node["port"])), others[0]["region"])
        time.sleep(self.generator.choice([1, 5]))
        self.cluster.run_command("heal")
        if stop_command:
            self.cluster.run_command({"kill": "start", "pause": "resume"}[stop_command], leader)
        return successor

    def inject_region_fault(self, name):
        leader = self.periods[-1]["leader"]
        follower = self.generator.choice([node for node in self.nodes if node["region"] != leader] or self.nodes)
        self.periods[-1]["end"] = time.monotonic()
        if name == "switchover":
            self.send_operator_request(follower, "POST", "/_failover/promote")
        elif name == "restart_region":
            region = self.generator.choice([leader, follower["region"]])
            self.run_commands([("kill", region), ("start", region)])
        elif name == "isolate_follower":
            self.run_commands([("partition", follower["region"], region) for region in self.regions if region != follower["region"]])
            time.sleep(self.generator.choice([5, 25]))
            self.cluster.run_command("heal")
        elif name == "crash_during_merge":
            successor = self.replace_leader(leader, None)
            time.sleep(self.generator.uniform(0, 3))
            node = self.generator.choice([node for node in self.nodes if node["region"] in (leader, successor)])
            self.send_signal(node, signal.SIGKILL)
            self.run_commands([("kill", node["name"]), ("start", node["name"])])
        elif name == "reset_region_link":
            self.cluster.run_command("link", leader, follower["region"], "--round-trip", "400ms", "--fail-rate", "0.5")
            time.sleep(8)
            self.cluster.run_command("link", leader, follower["region"])
        else:
            for _ in range(2 if name == "double_failover" else 1):
                leader = self.replace_leader(leader, self.generator.choice([None, None, "pause", "kill"]))
        self.periods.append({"leader": self.wait_for_convergence(), "start": time.monotonic(), "end": math.inf})

    def save_disks(self, target, suffix):
        self.cluster.run_command("kill", target)
        for node in self.cluster.list_nodes(target):
            shutil.rmtree(node["data_dir"] + suffix, ignore_errors=True)
            subprocess.run(["cp", "-a", node["data_dir"], node["data_dir"] + suffix], check=True)
        self.cluster.run_command("start", target)

    def restore_disks(self, target, suffix):
        is_file_copy = self.generator.random() < 0.3
        log_message("restoring", target, "from a file copy" if is_file_copy else "from a volume snapshot")
        for node in self.cluster.list_nodes(target):
            if is_file_copy:
                shutil.rmtree(node["data_dir"])
                subprocess.run(["cp", "-a", node["data_dir"] + suffix, node["data_dir"]], check=True)
            else:
                restore_snapshot(node["data_dir"] + suffix, node["data_dir"])
        self.cluster.run_command("start", target)

    def wait_for_green(self, region):
        ports = [node["port"] for node in self.nodes if node["region"] == region]
        if not wait_until(lambda: all(send_request(port, "GET", "/_cluster/health/*")[1].get("status") == "green" for port in ports),
                          GREEN_TIMEOUT_SECONDS):
            copies = [copy for copy in send_request(ports[0], "GET", "/_cat/shards?format=json")[1] if copy["state"] != "STARTED"]
            health = [send_request(port, "GET", "/_cluster/health/*")[1] for port in ports]
            raise RuntimeError(f"{region} is not green after {GREEN_TIMEOUT_SECONDS} s: {copies} {health}")

    def replace_node_disk(self, name):
        """Replaces one disk of a green region, so that the other voters hold every write. The first restore_node only saves a disk."""
        region = self.generator.choice([self.periods[-1]["leader"], *self.regions])
        node = self.generator.choice([node for node in self.nodes if node["region"] == region])
        if name == "restore_node" and not self.saved_node:
            self.saved_node = node
            self.save_disks(node["name"], ".node-backup")
            return
        if name == "restore_node":
            node, self.saved_node = self.saved_node, None
        self.wait_for_green(node["region"])
        self.cluster.run_command("kill", node["name"])
        if name == "restore_node":
            self.restore_disks(node["name"], ".node-backup")
        else:
            self.cluster.erase_data(node["name"])
            self.cluster.run_command("start", node["name"])

    def kill_followed_leader(self, leader):
        """Kills the leader once one follower has every write. The other has been cut off, and may still be rebuilding its copies."""
        current, lagging = self.generator.sample([region for region in self.regions if region != leader], 2)
        self.run_commands([("partition", lagging, region) for region in (leader, current)])
        time.sleep(self.generator.choice([0, 20]))
        with self.suspend_writes():
            wait_until(lambda: send_request(self.cluster.get_port(current), "GET", "/*/_count?max_staleness=0")[0] == 200,
                       RECOVERY_TIMEOUT_SECONDS, f"{current} has every write")
            self.cluster.run_command("heal")
            time.sleep(self.generator.uniform(0, 3))
            self.cluster.run_command("kill", leader)

    def restore_region(self):
        """Alternates between a backup and its restore. Another region holds every acknowledged write, so none may be lost."""
        leader = self.wait_for_convergence()
        if not self.saved_region:
            self.saved_region = self.generator.choice([leader, leader, *self.regions])
            self.save_disks(self.saved_region, ".region-backup")
            return
        region, self.saved_region, self.saved_node = self.saved_region, None, None
        node = next(node for node in self.nodes if node["region"] == region)
        restores_leader = self.suspend_writes is not None and self.generator.random() < 0.6
        if restores_leader != (region == leader):
            successor = node if restores_leader else self.generator.choice([other for other in self.nodes if other["region"] != region])
            wait_until(lambda: self.send_operator_request(successor, "POST", "/_failover/promote") == 200,
                       RECOVERY_TIMEOUT_SECONDS, "a switchover")
            self.wait_for_convergence()
        if restores_leader:
            self.kill_followed_leader(region)
        else:
            self.wait_for_convergence("*")
            self.cluster.run_command("kill", region)
        self.restore_disks(region, ".region-backup")
        wait_until(lambda: self.send_operator_request(node, "POST", "/_failover/mark_restored") == 200,
                   RECOVERY_TIMEOUT_SECONDS, "mark_restored succeeds")
        wait_until(self.accept_restored_loss, RECOVERY_TIMEOUT_SECONDS, "a leader is complete")
        take_over_store(node["port"])

    def accept_restored_loss(self):
        """Returns whether a leader is complete. Otherwise sends accept_loss to one that has the tails of all members."""
        if wait_until(lambda: any(is_reconciled(node["port"]) for node in self.nodes), ACCEPT_LOSS_DELAY_SECONDS):
            return True
        for node in self.nodes:
            state = send_request(node["port"], "GET", "/_failover")[1]
            if state.get("writable") and not state["unreconciled_shards"]:
                self.send_operator_request(node, "POST", "/_failover/accept_loss")
                break
        return False

    def inject_disk_fault(self, name):
        if name != "restore_region":
            self.replace_node_disk(name)
            return
        self.periods[-1]["end"] = time.monotonic()
        self.restore_region()
        self.periods.append({"leader": self.wait_for_convergence(), "start": time.monotonic(), "end": math.inf})

    def run_commands(self, commands):
        for command in commands:
            self.cluster.run_command(*command)

    def wait_for_convergence(self, targets=",".join(SHARED_TARGETS)):
        """Returns the leader once it is the only one, has merged every tail, and every node answers fresh reads."""
        leaders = set()

        def is_converged():
            leaders.clear()
            leaders.update(node["region"] for node in self.nodes if is_reconciled(node["port"]))
            return len(leaders) == 1 and all(
                send_request(node["port"], "GET", f"/{targets}/_count?max_staleness=0")[0] == 200 for node in self.nodes)
        wait_until(is_converged, RECOVERY_TIMEOUT_SECONDS, "the regions converge")
        return leaders.pop()

    def inject_fault(self, name):
        if name in NODE_FAULTS:
            self.inject_node_fault(name)
        elif name in REGION_FAULTS:
            self.inject_region_fault(name)
        elif name in DISK_FAULTS:
            self.inject_disk_fault(name)

    def inject_faults(self, names, seconds):
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(self.generator.choice([0.2, 1, 3, 6]))
            name = self.generator.choice(names)
            log_message(f"{name} at {time.monotonic():.3f}")
            self.inject_fault(name)
