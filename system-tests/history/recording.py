"""Runs all workloads on a local cluster under a fault schedule, and then reads the final state."""
from __future__ import annotations

import argparse
import concurrent.futures
import hashlib
import json
import random
import threading
from typing import Callable, TextIO

from clients import SHARED_TARGETS, Recorder, create_targets, list_nodes
from common import Cluster, call_api, is_writable, log_message, wait_until
from fault_schedule import DISK_FAULTS, NODE_FAULTS, RECOVERY_TIMEOUT_SECONDS, REGION_FAULTS
from record import Entry
from recorded_schedule import GROUP_FAULTS, RecordedSchedule, RecordedUpgradeSchedule
from workloads.catalog import CatalogWorkload
from workloads.erasure import ErasureWorkload
from workloads.merges import MergeWorkload
from workloads.registers import RegisterWorkload
from workloads.sets import SET_TARGETS, SetWorkload

ALL_FAULTS = ("none", *NODE_FAULTS, *REGION_FAULTS, *GROUP_FAULTS, *DISK_FAULTS)
SETTINGS = {"index.compaction.seal_delay": "5s", "index.compaction.erasure_delay": "10s"}
COMPACTION_SETTINGS = {"index.compaction.seal_delay": "2s", "index.compaction.erasure_delay": "6s", "index.retention_lease.period": "8s"}
# The last write is older than this staleness, which saves a round trip to the leader.
FINAL_PARAMETERS = "max_staleness=2s&preference=_local&ignore_unavailable=true"


def list_default_faults(region_count: int, node_count: int) -> list[str]:
    return [*(*NODE_FAULTS, "erase_node", "restore_node") * (node_count >= 3), *(REGION_FAULTS if region_count > 1 else ("restart_region", "pause_region")),
            *(*GROUP_FAULTS, "restore_region", "restore_region") * (region_count == 3)]


class Recording:
    def __init__(self, cluster: Cluster, record_file: TextIO, arguments: argparse.Namespace) -> None:
        self.cluster, self.arguments, nodes = cluster, arguments, list_nodes(cluster)
        self.settings = {"number_of_search_replicas": int(arguments.nodes > 3), **(COMPACTION_SETTINGS if arguments.compaction else SETTINGS)}
        self.recorder = recorder = Recorder(nodes, record_file)
        self.registers, self.catalog, self.erasure = RegisterWorkload(recorder, arguments.sparse), CatalogWorkload(recorder), ErasureWorkload(recorder)
        self.sets, self.merges = SetWorkload(recorder, self.settings), MergeWorkload(recorder, self.settings)
        schedule_class = RecordedUpgradeSchedule if arguments.upgrade else RecordedSchedule
        self.schedule = schedule_class(cluster, nodes, arguments.seed, recorder, self.sets, self.merges)
        self.stop_event = threading.Event()

    def set_up_targets(self) -> None:
        port = self.cluster.get_port("home")
        wait_until(lambda: is_writable(port), RECOVERY_TIMEOUT_SECONDS, "home is writable")
        create_targets(port, self.settings)
        self.sets.create_targets(port)
        self.merges.put_template(port)
        for index in ("merge", "doc-secrets"):
            call_api(port, "PUT", f"/{index}")
        if self.arguments.freeze:
            self.schedule.shorten_freeze_delay()

    def repeat_task(self, task: Callable[[], None]) -> None:
        while not self.stop_event.wait(random.uniform(0, 0.04)):
            task()

    def run_load(self) -> None:
        sets, catalog, arguments = self.sets, self.catalog, self.arguments
        tasks = [*[self.registers.send_request] * arguments.threads, self.registers.maintain_target, *[sets.write_events] * 2, sets.write_sequence,
                 *[sets.write_documents] * 2, *[sets.send_read] * 4, catalog.change_catalog, catalog.read_streams, catalog.recreate_index,
                 self.erasure.write_marker]
        self.schedule.add_barrier()
        with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
            futures = [executor.submit(self.repeat_task, task) for task in tasks]
            try:
                self.schedule.has_load = True
                self.schedule.add_barrier()
                self.schedule.inject_faults(arguments.faults or list_default_faults(arguments.regions, arguments.nodes), arguments.seconds)
            finally:
                self.stop_event.set()
                self.schedule.has_load = False
            for future in futures:
                future.result()
        if len(self.schedule.regions) > 1:
            # Conflicting mappings leave the reads of `dynamic` incomplete until this call, which gives up no region.
            self.schedule.repeat_operator_request(self.schedule.wait_for_convergence(), "/_failover/accept_loss?unindexed_values=true")
        self.schedule.add_barrier()

    def read_final_state(self) -> None:
        def create_fields() -> Entry:
            return {"parameters": FINAL_PARAMETERS, "max_staleness_ms": 2000, "is_final": True}

        log_message("reading the final state")
        recorder, node_names = self.recorder, list(self.recorder.ports)
        with concurrent.futures.ThreadPoolExecutor(12) as executor:
            futures = [executor.submit(self.registers.read_group, group, node, "search", create_fields())
                       for group in self.registers.groups for node in node_names]
            futures += [executor.submit(self.sets.read_bucket, target, bucket, node, "search", create_fields())
                        for target in SET_TARGETS for bucket in self.sets.buckets[target] for node in random.sample(node_names, min(3, len(node_names)))]
            for future in futures:
                future.result()
        self.merges.read_final_state()
        for target in ("tmp-0", "tmp-1"):
            wait_until(lambda target=target: self.catalog.read_contents(target, target=target, is_final=True), RECOVERY_TIMEOUT_SECONDS, f"a read of {target}")
        for node in node_names:
            for target in (*SHARED_TARGETS, "events", "current", "dynamic", "merge*"):
                exchange, response = recorder.send_request(node, "POST", f"/{target}/_search?{FINAL_PARAMETERS}", {
                    "size": 3000, "version": True, "seq_no_primary_term": True, "aggs": {"sum": {"sum": {"field": "serial"}}}})
                if exchange["status"] == 200:
                    digest = hashlib.sha1(json.dumps([response["hits"], response["aggregations"]]).encode()).hexdigest()
                    recorder.add_entry("answer", target=target, digest=digest, **exchange)
        self.erasure.scan_files(self.cluster.directory, self.schedule.regions)
