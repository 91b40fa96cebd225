"""A fault schedule that adds its barriers and windows to the record, and has the faults whose effect only that record can describe."""
from __future__ import annotations

import contextlib
import pathlib
import shutil
import time
from collections.abc import Iterator

from clients import Node, Recorder
from common import Cluster, call_api, is_writable, send_request, wait_until
from fault_schedule import NODE_FAULTS, RECOVERY_TIMEOUT_SECONDS, FaultSchedule
from record import Entry
from upgrade_schedule import UpgradeSchedule
from workloads.merges import MIXED, UNVERSIONED, VERSIONED, MergeWorkload
from workloads.sets import SetWorkload

# These need a failover group.
GROUP_FAULTS = ("forced_promotion", "accept_loss", "rebuild_region")
FAILOVER_FAULTS = ("failover", "double_failover", "crash_during_merge", "forced_promotion", "accept_loss")
# The time for which writes with unknown outcomes may still run after the regions have converged.
SETTLE_SECONDS = 4
CURRENT_FEATURE_LEVEL = 5


class RecordedSchedule(FaultSchedule):
    targets = "*,-old-*"

    def __init__(self, cluster: Cluster, nodes: list[Node], seed: int, recorder: Recorder, sets: SetWorkload, merges: MergeWorkload) -> None:
        super().__init__(cluster, nodes, seed)
        self.recorder, self.sets, self.merges, self.suspend_writes = recorder, sets, merges, recorder.suspend_writes
        self.has_load = False
        self.last_barrier: Entry | None = None
        # The fields of the window since `last_barrier`, if the fault is meant to cause one.
        self.window: Entry = {}
        self.rollback: Entry = {}
        self.disrupted_regions: set[str] = set()
        self.hold_start: float | None = None

    def wait_for_convergence(self, targets: str | None = None) -> str:
        self.recorder.leader = super().wait_for_convergence()
        return self.leader

    def add_barrier(self, is_switchover: bool = False) -> None:
        """Also ends a window if the fault has begun one, or if the leader has changed by accident."""
        self.wait_for_convergence()
        start, last, recorder = time.monotonic(), self.last_barrier, self.recorder
        time.sleep(SETTLE_SECONDS)
        port = self.cluster.get_port(self.wait_for_convergence())
        epoch = send_request(port, "GET", "/_failover")[1].get("epoch", start)
        recorder.feature_level = send_request(port, "GET", "/_cluster/upgrade")[1].get("feature_level", recorder.feature_level)
        barrier = self.last_barrier = recorder.add_entry(
            "barrier", start=start, end=time.monotonic(), leader=self.leader, epoch=epoch, has_load=self.has_load, is_switchover=is_switchover,
            disrupted_regions=sorted(self.disrupted_regions))
        if last and (self.window or (last["leader"] != self.leader and not is_switchover)):
            recorder.add_entry("window", start=last["start"], end=barrier["end"], leader=last["leader"], has_group=len(self.regions) == 3,
                               **{"last_takeover": start, **self.window})
        if self.rollback:
            recorder.add_entry("rollback", end=barrier["end"], **self.rollback)
        self.window, self.rollback, self.disrupted_regions = {}, {}, set()
        for region in self.regions:
            exchange, response = recorder.send_request(recorder.select_node(region), "GET", "/doc-*,ev*,member-*,merge,sequence/_checkpoints")
            recorder.add_entry("digests", **exchange, copies=[[barrier["number"], copy["index"], copy["shard"], copy["checkpoint"], copy["digest"]]
                                                              for copy in response.get("copies", []) if copy["state"] == "started"])

    @contextlib.contextmanager
    def expect_failover(self, is_tail_unannounced: bool = False) -> Iterator[None]:
        """Holds back the writes whose merge the rules of contended ids cannot predict."""
        with self.recorder.suspend_writes():
            self.recorder.is_failing_over, self.recorder.is_tail_unannounced = True, is_tail_unannounced
        self.hold_start = time.monotonic() if is_tail_unannounced else None
        yield
        self.recorder.is_failing_over = False
        self.end_hold()

    def end_hold(self) -> None:
        """Lets the clients write contended ids again, and records for how long they could not."""
        if self.hold_start is not None:
            self.recorder.add_entry("hold", start=self.hold_start, end=time.monotonic())
        self.recorder.is_tail_unannounced, self.hold_start = False, None

    def handle_disruption(self, target: str) -> None:
        region = target.split("-")[0]
        if target in (region, *(controller["name"] for controller in self.list_region_nodes(region)[:3])):
            self.disrupted_regions.add(region)

    def handle_isolation(self, leader: str) -> None:
        if "fault_time" not in self.window:
            self.window["fault_time"] = time.monotonic()
            self.recorder.isolated_region, self.sets.dynamic_field = leader, f"field{next(self.recorder.serials)}"
            self.merges.write_side(self.recorder.select_node(leader))

    def handle_takeover(self, successor: str) -> None:
        self.recorder.leader, self.recorder.isolated_region = successor, ""
        self.window["last_takeover"] = time.monotonic()
        # Without a group, the second failover returns to the first leader, which may not have merged side 2.
        if len(self.regions) == 3 or "first_heal" not in self.window:
            self.merges.write_side(self.recorder.select_node(successor))
        self.window.setdefault("first_heal", time.monotonic())

    def handle_rollback(self, region: str) -> None:
        self.rollback = {"region": region, "start": time.monotonic()}
        if region == self.leader:
            self.window.setdefault("fault", "lost leader")

    def switch_over(self, region: str) -> None:
        super().switch_over(region)
        self.add_barrier(is_switchover=True)

    def force_promotion(self) -> None:
        leader, successor = self.leader, self.generator.choice(self.list_other_regions(self.leader))
        self.isolate_region(leader)
        self.handle_isolation(leader)
        time.sleep(self.generator.choice([1, 4]))
        self.repeat_operator_request(successor, "/_failover/promote?force=true")
        self.wait_for_successor(leader)
        time.sleep(3)
        self.handle_takeover(successor)
        self.cluster.run_command("heal")
        for region in (self.wait_for_convergence(), *self.regions):
            self.put_group(region)
        self.window.update(last_takeover=time.monotonic(), unannounced=[self.last_barrier["start"], time.monotonic()])

    def accept_loss(self) -> None:
        """Gives up a dark leader, which returns after all. Meanwhile complete reads may lack its tail, but no write of its successor."""
        leader = self.leader
        self.isolate_region(leader)
        self.handle_isolation(leader)
        successor = self.wait_for_successor(leader)
        self.window["unannounced"] = [self.last_barrier["start"], time.monotonic()]
        time.sleep(self.generator.choice([0, 3]))
        self.repeat_operator_request(successor, "/_failover/accept_loss")
        self.handle_takeover(successor)
        self.end_hold()
        time.sleep(self.generator.choice([5, 20]))
        self.cluster.run_command("heal")
        port = self.cluster.get_port(successor)
        wait_until(lambda: send_request(port, "GET", "/_failover")[1].get("excluded_members") == [], RECOVERY_TIMEOUT_SECONDS, "the exclusion ends")

    def rebuild_region(self) -> None:
        """Replaces a region by an empty cluster, which takes documents and events before it joins."""
        region, recorder = self.select_region(), self.recorder
        port = self.cluster.get_port(region)
        settings = call_api(port, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
        self.kill_region_without_tail(region)
        recorder.excluded_region, self.saved_region, self.saved_node = region, None, None
        self.cluster.erase_data(region)
        # A lost cluster's objects stay until an operator deletes them (docs/object-store.md).
        for prefix in pathlib.Path(self.cluster.directory, f"{region}-store/data/convoy").iterdir():
            shutil.rmtree(prefix)
        recorder.leader = self.wait_for_successor(region)
        accepts_loss_first = self.generator.random() < 0.5
        if accepts_loss_first:
            self.repeat_operator_request(recorder.leader, "/_failover/accept_loss")
        self.cluster.run_command("start", region)
        wait_until(lambda: is_writable(port), RECOVERY_TIMEOUT_SECONDS, f"the empty {region} is writable")
        self.merges.put_template(port)
        self.sets.put_event_template(port)
        node_name = self.list_region_nodes(region)[0]["name"]
        self.merges.write_side(recorder.select_node(recorder.leader))
        self.merges.write_side(node_name, is_joiner=True)
        start = time.monotonic()
        recorder.send_bulk("events", "events", self.sets.create_events(40), node_name, "timeout=10s", is_joiner=True)
        self.window.update(fault="joiner", unannounced=[start, time.monotonic()])
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {name: value for name, value in settings.items() if "owner_uuid" not in name}})
        call_api(port, "PUT", "/_ccr/auto_follow/all", {"remote_cluster": recorder.leader, "leader_index_patterns": ["*"]})
        self.put_group(region)
        wait_until(lambda: send_request(port, "GET", "/sequence/_count")[0] == 200, RECOVERY_TIMEOUT_SECONDS, f"{region} follows")
        recorder.excluded_region = ""
        if not accepts_loss_first:
            self.repeat_operator_request(recorder.leader, "/_failover/accept_loss")

    def list_merge_styles(self, name: str) -> str:
        if self.recorder.feature_level < 4:
            return UNVERSIONED
        # A tail that arrives after accept_loss cannot bring back values that a compaction has erased (docs/tail-recovery.md).
        has_mixed_ids = name != "accept_loss" and self.recorder.feature_level >= CURRENT_FEATURE_LEVEL
        return UNVERSIONED * 2 + VERSIONED + MIXED * 2 * has_mixed_ids

    def inject_merge_fault(self, name: str) -> None:
        with self.expect_failover(is_tail_unannounced=name in ("forced_promotion", "accept_loss")):
            self.merges.begin_round(self.list_merge_styles(name))
            self.add_barrier()
            self.window = {"fault": name} if name in FAILOVER_FAULTS else {}
            {"forced_promotion": self.force_promotion, "accept_loss": self.accept_loss, "rebuild_region": self.rebuild_region}.get(
                name, lambda: self.inject_region_fault(name))()
            if name == "crash_during_merge":
                # The crash can cause another failover.
                del self.window["last_takeover"]
            self.add_barrier()
        self.sets.dynamic_field = f"field{next(self.recorder.serials)}"
        self.merges.end_round(self.regions)

    def inject_fault(self, name: str) -> None:
        if name in FAILOVER_FAULTS + GROUP_FAULTS:
            self.inject_merge_fault(name)
        elif name in ("restart_region", "restore_region", "power_loss") and len(self.regions) == 3:
            with self.expect_failover():
                self.add_barrier()
                super().inject_fault(name)
                self.add_barrier()
        elif name == "switchover":
            self.add_barrier()
            super().inject_fault(name)
            self.add_barrier(is_switchover=True)
        else:
            super().inject_fault(name)
            # Without a barrier, the next fault overlaps the recovery from this one.
            if name not in NODE_FAULTS or self.generator.random() < 0.5:
                self.add_barrier()


class RecordedUpgradeSchedule(UpgradeSchedule, RecordedSchedule):
    def upgrade_node(self, node: Node) -> None:
        with self.expect_failover():
            self.add_barrier()
            super().upgrade_node(node)
            self.add_barrier()
        if len(self.cluster.upgraded_names) == len(self.nodes):
            self.recorder.add_entry("upgrade", start=0, end=time.monotonic())
