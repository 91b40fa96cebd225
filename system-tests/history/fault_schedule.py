"""Faults of nodes, regions and disks. The seed fixes the choices, but not which region leads."""
from __future__ import annotations

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable, Sequence
from typing import Callable, ContextManager

from clients import SHARED_TARGETS, Node
from common import Cluster, call_api, is_reconciled, is_writable, log_message, restore_snapshot, send_request, wait_until
from power_loss import lose_power_after
from restores import take_over_store

NODE_FAULTS = ("kill_node", "stop_node", "pause_node", "throttle_node", "isolate_node", "partition_nodes", "reset_connections",
               "slow_node", "drain_node", "kill_store", "pause_controller", "pause_majority", "isolate_controller")
REGION_FAULTS = ("switchover", "failover", "double_failover", "restart_region", "reset_region_link", "isolate_follower",
                 "crash_during_merge", "pause_region", "pause_follow")
# These run only if --faults names them. restore_region needs a failover group, and the next two need three nodes.
DISK_FAULTS = ("restore_region", "restore_node", "erase_node", "power_loss")
RECOVERY_TIMEOUT_SECONDS = 150
# A new search replica waits while its only possible node is impaired, which lasts about 150 s after a second throttling.
GREEN_TIMEOUT_SECONDS = 240
ACCEPT_LOSS_DELAY_SECONDS = 20


class FaultSchedule:
    # The targets whose fresh reads show that the regions have converged.
    targets = ",".join(SHARED_TARGETS)

    def __init__(self, cluster: Cluster, nodes: list[Node], seed: int) -> None:
        self.cluster, self.nodes, self.generator = cluster, nodes, random.Random(seed)
        self.regions, self.leader = list(dict.fromkeys(node["region"] for node in nodes)), "home"
        # A context manager inside which no client writes. Without one, a leader is restored only after a switchover.
        self.suspend_writes: Callable[[], ContextManager[None]] | None = None
        self.saved_region: str | None = None
        self.saved_node: Node | None = None

    def handle_disruption(self, target: str) -> None:
        """Runs before a fault stops, slows or disconnects `target`, which is a region or a node."""

    def handle_isolation(self, leader: str) -> None:
        """Runs once `leader` is cut off, and while it still acknowledges writes."""

    def handle_takeover(self, successor: str) -> None:
        """Runs once `successor` is writable, and before its predecessor returns."""

    def handle_rollback(self, region: str) -> None:
        """Runs before `region` starts on erased or restored disks."""

    def list_region_nodes(self, region: str) -> list[Node]:
        return [node for node in self.nodes if node["region"] == region]

    def list_other_regions(self, region: str) -> list[str]:
        return [other for other in self.regions if other != region]

    def select_region(self) -> str:
        return self.generator.choice([self.leader, *self.regions])

    def run_commands(self, commands: Iterable[Sequence[str]]) -> None:
        for command in commands:
            self.cluster.run_command(*command)

    def send_operator_request(self, node: Node, method: str, path: str) -> int:
        status = send_request(node["port"], method, path, timeout=45)[0]
        log_message(node["name"], method, path, status)
        return status

    def repeat_operator_request(self, region: str, path: str) -> None:
        node = self.list_region_nodes(region)[0]
        wait_until(lambda: self.send_operator_request(node, "POST", path) == 200, RECOVERY_TIMEOUT_SECONDS, f"POST {path} on {region}")

    def isolate_region(self, region: str) -> None:
        self.handle_disruption(region)
        for other in self.list_other_regions(region):
            if error := self.cluster.add_partition(region, other):
                raise RuntimeError(error)
        log_message("isolated", region)

    def pause_members(self, targets: list[str], seconds: float) -> None:
        for target in targets:
            self.handle_disruption(target)
            self.cluster.signal_members(target, signal.SIGSTOP)
        time.sleep(seconds)
        for target in targets:
            self.cluster.signal_members(target, signal.SIGCONT)

    def inject_node_fault(self, name: str) -> None:
        region = self.select_region()
        node, peer = self.generator.sample(self.list_region_nodes(region), 2)
        if name in ("pause_controller", "pause_majority", "isolate_controller"):
            controllers, raft_leader = self.list_region_nodes(region)[:3], send_request(node["port"], "GET", "/_failover")[1].get("controller")
            node, peer = sorted(self.generator.sample(controllers, 3), key=lambda controller: controller["name"] != raft_leader)[:2]
        seconds, node_name = self.generator.choice([0.5, 2, 3, 5, 9]), node["name"]
        log_message(name, node_name, peer["name"], seconds)
        if name.startswith("pause") or name == "throttle_node":
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                self.pause_members([node_name, peer["name"]] if name == "pause_majority" else [node_name],
                                   random.uniform(0.05, 0.7) if name == "throttle_node" else seconds)
                time.sleep(0.02)
            return
        if name == "drain_node":
            self.send_operator_request(peer, "POST", f"/_nodes/{node_name}/_drain")
            time.sleep(seconds)
            self.send_operator_request(peer, "DELETE", f"/_nodes/{node_name}/_drain")
            return
        if name != "kill_store":
            self.handle_disruption(node_name)
        if name == "partition_nodes":
            self.handle_disruption(peer["name"])
        if name == "stop_node":
            self.cluster.signal_members(node_name, signal.SIGTERM)
        direction = self.generator.choice([(), ("--one-way",)])
        isolation = [("partition", *self.generator.sample([node_name, region], 2), *direction)], [("heal",)]
        start_commands, end_commands = {
            "kill_node": ([("kill", node_name)], [("start", node_name)]),
            "stop_node": ([], [("kill", node_name), ("start", node_name)]),
            "isolate_node": isolation,
            "isolate_controller": isolation,
            "partition_nodes": ([("partition", node_name, peer["name"], *direction)], [("heal",)]),
            "reset_connections": ([("link", node_name, region, "--round-trip", "30ms", "--fail-rate", "0.9")],
                                  [("link", node_name, region)]),
            "slow_node": ([("link", node_name, region, "--round-trip", "600ms")], [("link", node_name, region)]),
            "kill_store": ([("kill", f"{region}-store")], [("start", f"{region}-store")]),
        }[name]
        self.run_commands(start_commands)
        time.sleep(seconds)
        self.run_commands(end_commands)

    def wait_for_successor(self, leader: str) -> str:
        successors: list[str] = []
        wait_until(lambda: successors.extend(node["region"] for node in self.nodes if node["region"] != leader and is_writable(node["port"]))
                   or successors, RECOVERY_TIMEOUT_SECONDS, "another region is writable")
        return successors[0]

    def replace_leader(self, leader: str, stop_command: str | None, isolates_successor: bool = False) -> str:
        """Cuts the leader off so that it gets a tail, stops it, and lets it return once its successor has taken writes."""
        self.isolate_region(leader)
        self.handle_isolation(leader)
        time.sleep(self.generator.choice([1, 4, 8]))
        # Without a group, a former leader that still runs would acknowledge writes beside its successor.
        stop_command = "kill" if len(self.regions) == 2 else stop_command
        if stop_command:
            self.cluster.run_command(stop_command, leader)
        if len(self.regions) == 2:
            self.repeat_operator_request(self.list_other_regions(leader)[0], "/_failover/promote")
        successor = self.wait_for_successor(leader)
        time.sleep(self.generator.choice([1, 3, 5]))
        if isolates_successor:
            self.isolate_region(successor)
        self.handle_takeover(successor)
        self.cluster.call_emulator("DELETE", "/partitions")
        if isolates_successor:
            self.isolate_region(successor)
        if stop_command:
            self.cluster.run_command({"kill": "start", "pause": "resume"}[stop_command], leader)
        return successor

    def inject_region_fault(self, name: str) -> None:
        leader = self.leader
        follower = self.generator.choice(self.list_other_regions(leader) or [leader])
        if name == "switchover":
            self.send_operator_request(self.generator.choice(self.list_region_nodes(follower)), "POST", "/_failover/promote")
        elif name == "restart_region":
            region = self.generator.choice([leader, follower])
            self.handle_disruption(region)
            self.run_commands([("kill", region), ("start", region)])
        elif name == "pause_region":
            self.pause_members([self.select_region()], self.generator.choice([2, 5]))
        elif name == "isolate_follower":
            self.isolate_region(follower)
            time.sleep(self.generator.choice([5, 25]))
            self.cluster.run_command("heal")
        elif name == "pause_follow":
            self.repeat_operator_request(follower, f"/{','.join(SHARED_TARGETS)}/_ccr/pause_follow")
            time.sleep(20)
            self.repeat_operator_request(follower, f"/{','.join(SHARED_TARGETS)}/_ccr/resume_follow")
        elif name == "crash_during_merge":
            successor = self.replace_leader(leader, None)
            time.sleep(self.generator.uniform(0, 3))
            node_name = self.generator.choice(self.list_region_nodes(leader) + self.list_region_nodes(successor))["name"]
            self.cluster.signal_members(node_name, signal.SIGKILL)
            self.run_commands([("kill", node_name), ("start", node_name)])
        elif name == "reset_region_link":
            self.handle_disruption(leader)
            self.cluster.run_command("link", leader, follower, "--round-trip", "400ms", "--fail-rate", "0.5")
            time.sleep(8)
            self.cluster.run_command("link", leader, follower)
        else:
            # In a group, the second successor gets two tails, because the first is cut off before its predecessor returns.
            for isolates_successor in (len(self.regions) == 3, False) if name == "double_failover" else (False,):
                leader = self.replace_leader(leader, self.generator.choice([None, None, "pause", "kill"]), isolates_successor)
        self.wait_for_convergence()

    def save_disks(self, target: str, suffix: str) -> None:
        self.handle_disruption(target)
        self.cluster.run_command("kill", target)
        for node in self.cluster.list_nodes(target):
            shutil.rmtree(node["data_dir"] + suffix, ignore_errors=True)
            subprocess.run(["cp", "-a", node["data_dir"], node["data_dir"] + suffix], check=True)
        self.cluster.run_command("start", target)

    def restore_disks(self, target: str, suffix: str) -> None:
        is_file_copy = self.generator.random() < 0.3
        log_message("restoring", target, "from a file copy" if is_file_copy else "from a volume snapshot")
        for node in self.cluster.list_nodes(target):
            if is_file_copy:
                shutil.rmtree(node["data_dir"])
                subprocess.run(["cp", "-a", node["data_dir"] + suffix, node["data_dir"]], check=True)
            else:
                restore_snapshot(node["data_dir"] + suffix, node["data_dir"])
        self.cluster.run_command("start", target)

    def wait_for_green(self, region: str) -> None:
        ports = [node["port"] for node in self.list_region_nodes(region)]
        if not wait_until(lambda: all(send_request(port, "GET", "/_cluster/health/*")[1].get("status") == "green" for port in ports),
                          GREEN_TIMEOUT_SECONDS):
            copies = [copy for copy in send_request(ports[0], "GET", "/_cat/shards?format=json")[1] if copy["state"] != "STARTED"]
            health = [send_request(port, "GET", "/_cluster/health/*")[1] for port in ports]
            raise RuntimeError(f"{region} is not green after {GREEN_TIMEOUT_SECONDS} s: {copies} {health}")

    def replace_node_disk(self, name: str) -> None:
        """Replaces one disk of a green region, so that the other voters hold every write. The first restore_node only saves a disk."""
        node = self.generator.choice(self.list_region_nodes(self.select_region()))
        if name == "restore_node" and not self.saved_node:
            self.saved_node = node
            self.save_disks(node["name"], ".node-backup")
            return
        if name == "restore_node":
            node, self.saved_node = self.saved_node, None
        self.wait_for_green(node["region"])
        self.handle_disruption(node["name"])
        self.cluster.run_command("kill", node["name"])
        if name == "restore_node":
            self.restore_disks(node["name"], ".node-backup")
        else:
            self.cluster.erase_data(node["name"])
            self.cluster.run_command("start", node["name"])

    def cut_power(self) -> None:
        """All nodes of a region, or one of them, lose what they have not synced."""
        region = self.select_region()
        nodes = self.list_region_nodes(region)
        nodes = self.generator.choice([nodes, self.generator.sample(nodes, 1)])
        for node in nodes:
            self.handle_disruption(node["name"])
        with lose_power_after(self.cluster, [node["name"] for node in nodes]):
            self.wait_for_convergence()
            time.sleep(self.generator.uniform(3, 12))
        self.cluster.run_command("start", region)

    def switch_over(self, region: str) -> None:
        self.repeat_operator_request(region, "/_failover/promote")
        self.wait_for_convergence()

    def kill_followed_leader(self) -> None:
        """Kills the leader once one follower has every write. The other has been cut off, and may still be rebuilding its copies."""
        current, lagging = self.generator.sample(self.list_other_regions(self.leader), 2)
        self.isolate_region(lagging)
        time.sleep(self.generator.choice([0, 20]))
        with self.suspend_writes():
            wait_until(lambda: send_request(self.cluster.get_port(current), "GET", "/*/_count?max_staleness=0")[0] == 200,
                       RECOVERY_TIMEOUT_SECONDS, f"{current} has every write")
            self.cluster.run_command("heal")
            time.sleep(self.generator.uniform(0, 3))
            self.cluster.run_command("kill", self.leader)

    def kill_region_without_tail(self, region: str) -> None:
        """Kills `region` as the leader or as a follower. Another region holds every acknowledged write, so none may be lost."""
        kills_leader = self.suspend_writes is not None and self.generator.random() < 0.6
        if kills_leader != (region == self.leader):
            self.switch_over(region if kills_leader else self.generator.choice(self.list_other_regions(region)))
        self.handle_disruption(region)
        if kills_leader:
            self.kill_followed_leader()
        else:
            self.wait_for_convergence("*")
            self.cluster.run_command("kill", region)
        self.handle_rollback(region)

    def restore_region(self) -> None:
        """Alternates between a backup and its restore."""
        self.wait_for_convergence()
        if not self.saved_region:
            self.saved_region = self.generator.choice([self.leader, self.leader, *self.regions])
            self.save_disks(self.saved_region, ".region-backup")
            return
        region, self.saved_region, self.saved_node = self.saved_region, None, None
        self.kill_region_without_tail(region)
        self.restore_disks(region, ".region-backup")
        self.repeat_operator_request(region, "/_failover/mark_restored")
        self.finish_restore(region)

    def finish_restore(self, region: str) -> None:
        wait_until(self.accept_restored_loss, RECOVERY_TIMEOUT_SECONDS, "a leader is complete")
        take_over_store(self.cluster.get_port(region))

    def accept_restored_loss(self) -> bool:
        """Returns whether a leader is complete. Otherwise sends accept_loss to one that has the tails of all members."""
        if wait_until(lambda: any(is_reconciled(node["port"]) for node in self.nodes), ACCEPT_LOSS_DELAY_SECONDS):
            return True
        for node in self.nodes:
            state = send_request(node["port"], "GET", "/_failover")[1]
            if state.get("writable") and not state["unreconciled_shards"]:
                self.send_operator_request(node, "POST", "/_failover/accept_loss")
                break
        return False

    def shorten_freeze_delay(self) -> None:
        for region in self.regions:
            call_api(self.cluster.get_port(region), "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})

    def put_group(self, region: str) -> None:
        call_api(self.cluster.get_port(region), "PUT", "/_failover/group", {"clusters": self.regions})

    def wait_for_convergence(self, targets: str | None = None) -> str:
        """Returns the leader once it is the only one, has merged every tail, and every node answers fresh reads of `targets`."""
        leaders: set[str] = set()
        path = f"/{targets or self.targets}/_count?max_staleness=0"

        def is_converged() -> bool:
            leaders.clear()
            leaders.update(node["region"] for node in self.nodes if is_reconciled(node["port"]))
            return len(leaders) == 1 and all(send_request(node["port"], "GET", path)[0] == 200 for node in self.nodes)

        if wait_until(is_converged, RECOVERY_TIMEOUT_SECONDS) is None:
            for node in self.nodes:
                for report_path in ("/_failover", path, "/_cluster/health"):
                    print(node["name"], report_path, send_request(node["port"], "GET", report_path))
            raise RuntimeError(f"the regions did not converge within {RECOVERY_TIMEOUT_SECONDS} s")
        self.leader = leaders.pop()
        return self.leader

    def inject_fault(self, name: str) -> None:
        if name in NODE_FAULTS:
            self.inject_node_fault(name)
        elif name in REGION_FAULTS:
            self.inject_region_fault(name)
        elif name in ("restore_node", "erase_node"):
            self.replace_node_disk(name)
        elif name in DISK_FAULTS:
            (self.cut_power if name == "power_loss" else self.restore_region)()
            self.wait_for_convergence()

    def inject_faults(self, names: Sequence[str], seconds: float) -> None:
        """Injects at least one fault, and repeats none before it has used all of `names`."""
        deadline, pending_names = time.monotonic() + seconds, []
        while True:
            time.sleep(self.generator.choice([0.2, 1, 3, 6]))
            pending_names = pending_names or self.generator.sample(names, len(names))
            log_message(f"{pending_names[-1]} at {time.monotonic():.1f} under the leader {self.leader}")
            self.inject_fault(pending_names.pop())
            if time.monotonic() >= deadline:
                return
