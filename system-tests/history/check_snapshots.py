#!/usr/bin/env python3
"""Takes, restores and deletes snapshots and undeletes indices under load and faults, and checks the results against the clients' record.

Usage: CONVOY=bin/convoy PYTHONPATH=system-tests/cases/lib check_snapshots.py [--regions 1] [--nodes 3] [--seconds 120] [--seed 1]
Exit status: 0 if every check holds, 1 after a violation, 2 after a setup error.

Every event has a unique serial, and no write is retried. After the faults have ended, these must hold in every region:
- A restored copy has each event that was acknowledged before its snapshot began or its source was deleted, under the same id.
- Each copy has the events that were written to it, none twice, and none that was sent to another target or refused.
- Every finished snapshot is listed and restorable, and every deleted one is absent.
- Once all snapshots are deleted, the repository has only catalogs.
"""
from __future__ import annotations

import argparse
import collections
import dataclasses
import itertools
import json
import pathlib
import random
import threading
import time
from typing import Any, Callable

from common import STREAM_TEMPLATE, Cluster, call_api, is_writable, log_message, run_scenario, send_request, wait_until
from snapshots import register_repository

SOURCES = ("ev-live", "orders")


@dataclasses.dataclass
class Copy:
    """What a restore of `source` has: the events of `required_ids`, and optionally others that were sent to `source`."""
    source: str
    required_ids: dict[int, str]


class Workload:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed, self.stop_event, self.serials = cluster, seed, threading.Event(), itertools.count()
        self.ports = {node["name"]: cluster.get_port(node["name"]) for node in cluster.list_nodes()}
        self.regions = sorted({name.split("-")[0] for name in self.ports})
        self.acknowledged_ids: dict[str, dict[int, str]] = collections.defaultdict(dict)
        self.possible_serials: dict[str, set[int]] = collections.defaultdict(set)
        self.written_targets = list(SOURCES)
        # By name: the region, and the events that were acknowledged before the request.
        self.snapshots: dict[str, tuple[str, dict[str, dict[int, str]]]] = {}
        self.finished_snapshots: set[str] = set()
        self.deleted_snapshots: set[str] = set()
        self.copies: dict[str, Copy] = {}
        self.confirmed_copies: set[str] = set()
        self.outcomes: collections.Counter[str] = collections.Counter()
        self.violations: list[str] = []

    def select_port(self, region: str = "") -> int:
        return random.choice([port for name, port in self.ports.items() if name.startswith(region)])

    def find_leader(self) -> str:
        return next((region for region in self.regions if is_writable(self.select_port(region))), "home")

    def send(self, label: str, region: str, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        status, response = send_request(self.select_port(region), method, path, body, timeout=40)
        self.outcomes[f"{label} {status}"] += 1
        log_message(region, method, path, status, json.dumps(response)[:200] if status != 200 else "")
        return status, response

    def write_bulk(self) -> None:
        target = random.choice([*SOURCES, *self.written_targets[-3:]])
        serials = [next(self.serials) for _ in range(4)]
        self.possible_serials[target].update(serials)
        body = "".join(json.dumps({"create": {"_id": f"c{serial}"} if serial % 2 else {}}) + "\n" + json.dumps(
            {"@timestamp": 1799020800000 + serial, "serial": serial}) + "\n" for serial in serials)
        items = send_request(self.select_port(), "POST", f"/{target}/_bulk?timeout=2s", body, timeout=4)[1].get("items", [])
        for serial, item in zip(serials, items):
            if item["create"]["status"] == 201:
                self.acknowledged_ids[target][serial] = item["create"]["_id"]
            elif item["create"]["status"] < 500:
                self.possible_serials[target].discard(serial)
        time.sleep(0.06)

    def take_snapshot(self) -> None:
        name, region = f"s{next(self.serials)}", random.choice(self.regions)
        self.snapshots[name] = region, {source: dict(self.acknowledged_ids[source]) for source in SOURCES}
        if self.send("snapshot", region, "PUT", f"/_snapshot/backups/{name}?wait_for_completion=true", {"indices": ",".join(SOURCES)})[0] == 200:
            self.finished_snapshots.add(name)
        if len(self.finished_snapshots) > 3:
            name = random.choice(sorted(self.finished_snapshots))
            self.finished_snapshots.remove(name)
            if self.send("removal", self.snapshots[name][0], "DELETE", f"/_snapshot/backups/{name}")[0] == 200:
                self.deleted_snapshots.add(name)
        self.send("maintenance", self.find_leader(), "POST", random.choice(["/ev-live/_rollover?timeout=2s", "/orders/_flush", "/orders/_flush"]))
        self.stop_event.wait(2)

    def restore_copy(self, region: str, path: str, copy: Copy) -> str | None:
        name = f"{'ev-' if copy.source.startswith('ev-') else ''}copy-{next(self.serials)}"
        self.copies[name] = copy
        body = {"indices": copy.source, "rename_pattern": ".+", "rename_replacement": name}
        if self.send("restore", region, "POST", f"/_snapshot/{path}/_restore?wait_for_completion=true", body)[0] != 200:
            return None
        self.confirmed_copies.add(name)
        return name

    def restore_and_undelete(self) -> None:
        """Restores a snapshot, writes to the result, deletes that under load and undeletes it."""
        self.stop_event.wait(2)
        region, source = self.find_leader(), random.choice(SOURCES)
        candidates = [name for name in sorted(self.finished_snapshots) if self.snapshots[name][0] == region]
        if not candidates:
            return
        snapshot = random.choice(candidates)
        name = self.restore_copy(region, f"backups/{snapshot}", Copy(source, self.snapshots[snapshot][1][source]))
        if name is None:
            return
        self.written_targets.append(name)
        self.stop_event.wait(3)
        self.confirmed_copies.remove(name)
        copy, region = self.copies.pop(name), self.find_leader()
        self.possible_serials[name] |= self.possible_serials[copy.source]
        # Automatic creation is off for plain indices, but a write would create the stream again.
        if name.startswith("ev-"):
            self.written_targets.remove(name)
            time.sleep(4.5)
        status, response = self.send("deletion", region, "DELETE", f"/{'_data_stream/' * name.startswith('ev-')}{name}")
        if name in self.written_targets:
            time.sleep(4.5)
            self.written_targets.remove(name)
        undeleted = self.restore_copy(region, f"deleted/{name}", Copy(name, {**copy.required_ids, **self.acknowledged_ids[name]}))
        if undeleted:
            self.written_targets.append(undeleted)
        elif status == 200 and "incomplete_snapshots" not in response:
            listed = send_request(self.select_port(region), "GET", f"/_snapshot/deleted/{name}")
            if listed[0] == 404 or (listed[0] == 200 and listed[1]["snapshots"][0]["state"] != "SUCCESS"):
                self.violations.append(f"the snapshot of the deleted {name} is {listed}")

    def repeat_until_stopped(self, action: Callable[[], None]) -> threading.Thread:
        def repeat_action() -> None:
            while not self.stop_event.is_set():
                action()
        thread = threading.Thread(target=repeat_action, daemon=True)
        thread.start()
        return thread

    def inject_faults(self, seconds: int) -> None:
        schedule, deadline = random.Random(self.seed), time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(schedule.uniform(8, 16))
            fault = schedule.choice(["kill", "kill", "pause", "partition", "store", *["switchover"] * (len(self.regions) > 1)])
            region = self.find_leader() if schedule.random() < 0.7 else schedule.choice(self.regions)
            node = schedule.choice([name for name in self.ports if name.startswith(region)])
            target = f"{region}-store" if fault == "store" else node
            if fault == "switchover":
                self.send("switchover", schedule.choice(self.regions), "POST", "/_failover/promote")
                continue
            if fault == "partition" and len(self.regions) > 1:
                for other in set(self.regions) - {region}:
                    self.cluster.run_command("partition", region, other)
            else:
                self.cluster.run_command(*{"partition": ("partition", node, region), "pause": ("pause", node)}.get(fault, ("kill", target)))
            time.sleep(schedule.uniform(1, 20 if len(self.regions) > 1 else 8))
            self.cluster.run_command(*{"partition": ("heal",), "pause": ("resume", node)}.get(fault, ("start", target)))

    def read_events(self, region: str, target: str) -> list[tuple[int, str]] | int:
        """Returns the serials and ids, or the status of a failure."""
        events: list[tuple[int, str]] = []
        while True:
            query = {"range": {"serial": {"gt": events[-1][0] if events else -1}}}
            status, response = send_request(self.select_port(region), "POST", f"/{target}/_search?max_staleness=0",
                                            {"size": 10000, "sort": ["serial"], "query": query})
            if status != 200 or response["_shards"]["failed"]:
                return status
            if not response["hits"]["hits"]:
                return events
            events += [(hit["_source"]["serial"], hit["_id"]) for hit in response["hits"]["hits"]]

    def check_target(self, target: str, copy: Copy) -> None:
        for region in self.regions:
            deadline = time.monotonic() + (5 if self.violations else 90)
            while isinstance(events := self.read_events(region, target), int) and events != 404 and time.monotonic() < deadline:
                time.sleep(1)
            if isinstance(events, int):
                if events != 404 or target in (*SOURCES, *self.confirmed_copies):
                    self.violations.append(f"{target} in {region} has status {events}")
                continue
            missing = {**copy.required_ids, **self.acknowledged_ids[target]}.items() - set(events)
            unexpected = dict(events).keys() - self.possible_serials[target] - self.possible_serials[copy.source]
            self.outcomes["checked events"] += len(events)
            if missing or unexpected or len(dict(events)) != len(events):
                self.violations.append(f"{target} in {region}: {len(missing)} missing, such as {sorted(missing)[:3]}, "
                                       f"{len(unexpected)} unexpected, {len(events) - len(dict(events))} repeated")

    def check_repository(self, region: str) -> None:
        port = self.select_port(region)
        wait_until(lambda: send_request(port, "POST", "/_failover/promote", timeout=60)[0] == 200 and is_writable(port), 120, f"{region} leads")
        wait_until(lambda: not call_api(port, "GET", "/_snapshot/_status")["snapshots"], 200, "no snapshot runs")
        listed = {entry["snapshot"] for entry in call_api(port, "GET", "/_snapshot/backups/_all")["snapshots"]}
        if listed & self.deleted_snapshots or {name for name in self.finished_snapshots if self.snapshots[name][0] == region} - listed:
            self.violations.append(f"{region} lists {listed}; finished {self.finished_snapshots}, deleted {self.deleted_snapshots}")
        for snapshot, source in itertools.product(sorted(listed), SOURCES):
            name = self.restore_copy(region, f"backups/{snapshot}", Copy(source, self.snapshots[snapshot][1][source]))
            if name:
                self.check_target(name, self.copies[name])
            else:
                self.violations.append(f"{source} of {snapshot} is not restorable")
        for snapshot in listed:
            wait_until(lambda name=snapshot: self.send("removal", region, "DELETE", f"/_snapshot/backups/{name}")[0] in (200, 404), 90, "a removal")
        orphans = [path for path in pathlib.Path(self.cluster.directory, f"{region}-store").glob("**/backups/snapshots/**/*")
                   if path.is_file() and path.parent.name != "catalogs"]
        if orphans:
            self.violations.append(f"{region} has {len(orphans)} orphaned objects, such as {orphans[0]}")


def run_workload(cluster: Cluster, arguments: argparse.Namespace) -> tuple[bool, str]:
    workload, home = Workload(cluster, arguments.seed), cluster.get_port("home")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-live")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 2}, "mappings": STREAM_TEMPLATE["template"]["mappings"]})
    for region in workload.regions:
        call_api(cluster.get_port(region), "PUT", "/_cluster/settings", {"persistent": {"action.auto_create_index": False}})
        register_repository(cluster, region)
    threads = [workload.repeat_until_stopped(action) for action in (*[workload.write_bulk] * 3, workload.take_snapshot, workload.restore_and_undelete)]
    workload.inject_faults(arguments.seconds)
    workload.stop_event.set()
    for thread in threads:
        thread.join()
    for target, copy in {**{source: Copy(source, {}) for source in SOURCES}, **workload.copies}.items():
        workload.check_target(target, copy)
    for region in workload.regions:
        workload.check_repository(region)
    return bool(workload.violations), "\n".join([str(dict(sorted(workload.outcomes.items()))), *workload.violations])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for option, default in (("--regions", 1), ("--nodes", 3), ("--seconds", 120), ("--seed", 1)):
        parser.add_argument(option, type=int, default=default)
    parsed = parser.parse_args()
    run_scenario(lambda cluster: run_workload(cluster, parsed), parsed.regions, parsed.nodes)
