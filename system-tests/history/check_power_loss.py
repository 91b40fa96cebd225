#!/usr/bin/env python3
"""Cuts the power of random nodes at random system calls under load, and checks every copy against the acknowledged requests.

Usage: CONVOY=bin/convoy PYTHONPATH=system-tests/cases/lib check_power_loss.py [--nodes 3] [--store] [--seconds 150] [--seed 1] [--disk tracked]
The seed fixes the choices of the main thread, but not the timing. --disk xfs or ext4 needs root, and --fill and --disk-failure need one of them.
Exit status 1: an acknowledged write or catalog change is lost, copies differ, a node does not start, or the cluster does not become green.
--idle-streams N adds streams that are rarely written, and a filler index whose writes make the log start and delete segments.
--upgrade-from with release 0.4.0 needs --directory-loss 0, because that release does not sync its Raft directories.
--skip-fsync makes the library ignore the fsyncs of log segments, which must give exit status 1.
"""
from __future__ import annotations

import argparse
import collections
import contextlib
import glob
import itertools
import json
import os
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable

from common import LAUNCHER, call_api, log_message, send_request, wait_until
from power import DISK_KINDS, LoopDisk, Node, TrackedDisk, cut_power, enter_mount_namespace, get_health, is_green, run_case, start_nodes

CRASH_POINTS = [("link", "/shards/", 2), ("unlink", "/shards/", 6), ("any", "/shards/", 40), ("any", "/shards/", 10), ("rename", "/shards/", 0),
                ("rename", "/wal/", 0), ("unlink", "/wal/", 0), ("fsync", "/wal/", 200), ("any", ".tmp", 10), ("any", "/rebuilds/", 8),
                ("any", "/scratch/", 8), ("fsync", "/raft/", 10), ("any", "/position", 3), ("any", "/terms/", 5), ("any", "sealed", 4)]
CHECKPOINT_CRASH_POINTS = [("unlink", "/wal/", 1), ("unlink", "/wal/", 0), ("rename", "/wal/", 1), ("create", "/wal/", 1)]
BOOT_CRASH_POINTS = [("any", "/", 80), ("any", "/wal/", 15), ("any", "/raft/", 25), ("any", "/boot", 3), ("any", "/shards/", 10), ("any", "/rebuilds/", 6)]
MAPPINGS = {"properties": {"@timestamp": {"type": "date"}, "bulk": {"type": "long"}, "item": {"type": "long"}, "value": {"type": "long"},
                           "tag": {"type": "keyword"}, "padding": {"type": "binary"}}}
BULK_SIZE, KEY_COUNT = 100, 400
IDLE_STREAMS = "ev-idle-*"


class Workload:
    """Each round writes one stream with ids and one without. Each key of the plain index has one writer, whose values increase."""

    def __init__(self, nodes: list[Node], padding_bytes: int, idle_stream_count: int) -> None:
        self.nodes, self.padding_bytes, self.numbers = nodes, padding_bytes, itertools.count(1)
        self.idle_streams = [f"ev-idle-{number}" for number in range(idle_stream_count)]
        # The clients' threads must not draw from the generator of the faults.
        self.random = random.Random(random.random())
        self.bulks: dict[str, dict[int, list[int]]] = {IDLE_STREAMS: {}} if idle_stream_count else {}
        self.values: dict[str, set[int | None]] = collections.defaultdict(lambda: {None})
        self.templates: dict[int, int] = {}
        # After a failed link, a write with an unknown outcome can apply later than its successor.
        self.keeps_unknown_values = False
        self.unknown_values: dict[str, set[int | None]] = collections.defaultdict(set)
        self.acknowledged_count, self.errors = 0, []
        self.stop_event, self.threads = threading.Event(), []

    def send(self, method: str, path: str, body: object = None, timeout: int = 12) -> tuple[int, dict]:
        status, response = send_request(self.random.choice(self.nodes).port, method, path, body, timeout)
        if status == 500:
            self.errors.append(f"{method} {path}: {json.dumps(response)[:300]}")
        if status != 200:
            time.sleep(0.1)
        return status, response

    def start(self, round_number: int) -> None:
        streams = [f"ev-{round_number // 2}-ids", f"ev-{round_number // 2}-auto"]
        targets = [(self.write_events, stream) for stream in streams * 2] + [(self.write_keys, 0), (self.write_keys, 1), (self.change_catalog, 0), (self.maintain, streams)]
        for stream in streams:
            self.bulks.setdefault(stream, {})
        if self.idle_streams:
            targets += [(self.write_idle_stream, 0), (self.write_filler, 0)]
        self.stop_event.clear()
        self.threads = [threading.Thread(target=self.repeat, args=target, daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def repeat(self, action: Callable[..., None], argument: object) -> None:
        while not self.stop_event.wait(0.03):
            action(argument)

    def stop(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def write_idle_stream(self, _: int) -> None:
        """Its copies become idle with unflushed records, and its earlier generations freeze."""
        stream = self.random.choice(self.idle_streams)
        self.write_events(stream, IDLE_STREAMS)
        if self.random.random() < 0.2:
            self.send("POST", f"/{stream}/_rollover", timeout=4)
        self.stop_event.wait(self.random.choice([0, 0.1, 1]))

    def write_filler(self, _: int) -> None:
        self.send("POST", "/filler/_doc?timeout=8s", {"padding": self.random.randbytes(1 << 19).hex()})

    def write_events(self, stream: str, search_target: str | None = None) -> None:
        number = next(self.numbers)
        body = "".join('{"create":{%s}}\n{"@timestamp":%d,"bulk":%d,"item":%d,"tag":"t%d","padding":"%s"}\n' % (
            f'"_id":"{number}-{item}"' if stream.endswith("ids") else "", 1799020800000 + number, number, item, number,
            self.random.randbytes(self.padding_bytes // 2).hex()) for item in range(BULK_SIZE))
        status, response = self.send("POST", f"/{stream}/_bulk?timeout=8s", body)
        statuses = [item["create"]["status"] for item in response["items"]] if status == 200 else [status] * BULK_SIZE
        self.bulks[search_target or stream][number] = [statuses.count(201), sum(code in (0, 201) or code >= 500 for code in statuses)]
        self.acknowledged_count += statuses.count(201)

    def write_keys(self, writer: int) -> None:
        number = next(self.numbers)
        changes = [(f"{writer}-{key}", self.random.choice(["index", "index", "update", "delete"])) for key in self.random.sample(range(KEY_COUNT), 40)]
        body = "".join(json.dumps({action: {"_id": key}}) + "\n" + {"index": '{"value":%d}\n' % number, "delete": "",
                       "update": '{"doc":{"value":%d},"doc_as_upsert":true}\n' % number}[action] for key, action in changes)
        status, response = self.send("POST", "/plain/_bulk?timeout=8s", body)
        for index, (key, action) in enumerate(changes):
            code, value = response["items"][index][action]["status"] if status == 200 else status, None if action == "delete" else number
            if code in (200, 201) or (code == 404 and action == "delete" and status == 200):
                self.values[key] = {value, *(self.unknown_values[key] if self.keeps_unknown_values else ())}
                self.acknowledged_count += 1
            elif code == 0 or code >= 500:
                self.values[key].add(value)
                self.unknown_values[key].add(value)

    def change_catalog(self, _: int) -> None:
        number = next(self.numbers)
        if self.send("PUT", f"/_component_template/c{number % 20}", {"version": number, "template": {}})[0] == 200:
            self.templates[number % 20] = number
        self.stop_event.wait(0.2)

    def maintain(self, streams: list[str]) -> None:
        target = self.random.choice([*streams, "plain"])
        self.send("POST", f"/{target}/" + self.random.choice(["_flush", "_flush", "_forcemerge", "_flush" if target == "plain" else "_rollover"]), timeout=4)
        self.stop_event.wait(self.random.random() * 1.5)

    def search(self, node: Node, target: str, body: dict) -> dict:
        """Searches the copies on node. With more than three nodes, any copies."""
        preference = f"&preference=_only_nodes:{node.name}" if len(self.nodes) <= 3 else "&preference=_local"
        for _ in range(40):
            status, response = send_request(node.port, "POST", f"/{target}/_search?max_staleness=0&ignore_unavailable=true&request_cache=false{preference}", body, 40)
            if status == 200:
                return response
            time.sleep(1)
        raise RuntimeError(f"no search of {target} on {node.name}: {status} {json.dumps(response)[:500]}")

    def list_violations(self) -> list[str]:
        violations = []
        for node in self.nodes:
            for stream, bulks in self.bulks.items():
                response = self.search(node, stream, {"size": 0, "aggs": {"bulks": {"terms": {"field": "bulk", "size": 50000}}}})
                stored = {bucket["key"]: bucket["doc_count"] for bucket in response.get("aggregations", {}).get("bulks", {}).get("buckets", [])}
                wrong = {number: (stored.get(number, 0), bounds) for number, bounds in bulks.items() if not bounds[0] <= stored.get(number, 0) <= bounds[1]}
                if wrong:
                    violations.append(f"{node.name} {stream}: {len(wrong)} bulks outside their bounds: {list(wrong.items())[:4]}")
                for number in self.random.sample(sorted(bulks), min(len(bulks), 5)):
                    count = self.search(node, stream, {"size": 0, "query": {"term": {"tag": f"t{number}"}}})["hits"]["total"]["value"]
                    if count != stored.get(number, 0):
                        violations.append(f"{node.name} {stream}: a term query finds {count} events of bulk {number}, expected {stored.get(number, 0)}")
                    replay = {"@timestamp": 1799020800000 + number, "bulk": number}
                    if stream.endswith("ids") and count == BULK_SIZE and send_request(node.port, "PUT", f"/{stream}/_create/{number}-7", replay)[0] == 201:
                        violations.append(f"{node.name} {stream}: the replay of event {number}-7 was stored again")
                for number, bounds in bulks.items():
                    bounds[0] = max(bounds[0], stored.get(number, 0))
            stored = {hit["_id"]: hit["_source"]["value"] for hit in self.search(node, "plain", {"size": 2 * KEY_COUNT})["hits"]["hits"]}
            wrong = {key: (stored.get(key), values) for key, values in self.values.items() if stored.get(key) not in values}
            if wrong:
                violations.append(f"{node.name} plain: {len(wrong)} wrong keys: {list(wrong.items())[:4]}")
            templates = {entry["name"]: entry["component_template"].get("version") for entry in call_api(node.port, "GET", "/_component_template")["component_templates"]}
            violations += [f"{node.name}: template c{key} has version {templates.get(f'c{key}')}, expected {version}"
                           for key, version in self.templates.items() if templates.get(f"c{key}", 0) < version]
        digests = collections.defaultdict(set)
        for copy in call_api(self.nodes[0].port, "GET", "/*/_checkpoints")["copies"]:
            digests[copy["index"], copy["shard"], copy.get("checkpoint")].add(copy.get("digest"))
        return violations + [f"digests differ: {key} {values}" for key, values in digests.items() if len(values) > 1]


def print_unusual_lines(nodes: list[Node]) -> None:
    for node in nodes:
        lines = [line for line in node.read_new_log() if any(word in line for word in (
            " ERROR ", "fault library", "damage", "quarantine", "orrupt", "invariant", "rebuild_failure", "Exception in", "orphan", "NullPointer", "IllegalState"))]
        for line in lines[:6]:
            log_message(" ", node.name, line[:420])


def wait_for_crash_point(node: Node, points: list[tuple[str, str, int]], action: str, timeout: float) -> None:
    call, part, max_skip_count = random.choice(points)
    node.set_fault(action, call, random.randint(0, max_skip_count), part)
    if not node.is_running():
        node.start()
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and node.has_fault() and node.is_running():
        time.sleep(0.005)
    time.sleep(0.002)


def fill_disks(workload: Workload, victims: list[Node]) -> None:
    """Another program takes all free space, or nearly all, for a while. Some nodes restart or lose power meanwhile."""
    free_bytes, deadline = random.choice([0, 0, 0, 1 << 20, 6 << 20, 20 << 20]), time.monotonic() + random.uniform(3, 20)
    restart_time = time.monotonic() + random.uniform(1, 25)
    log_message(f"leaving {free_bytes} bytes on", [node.name for node in victims])
    while time.monotonic() < deadline:
        for node in victims:
            with open(node.disk.root + "/filler", "ab") as file:
                for size in (16 << 20, 1 << 20, 64 << 10, 4096):
                    with contextlib.suppress(OSError):
                        while free_bytes == 0 or shutil.disk_usage(node.disk.root).free - size >= free_bytes:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            if node.process.poll() is not None:
                workload.errors.append(f"{node.name} exited with status {node.process.poll()} on a full disk")
                node.start()
        if time.monotonic() > restart_time:
            restart_time, action = deadline, random.choice(["kill", "terminate", "cut"])
            restarted = random.sample(victims, random.randint(1, len(victims)))
            log_message(action, [node.name for node in restarted])
            if action == "cut":
                cut_power(restarted)
            for node in restarted:
                node.stop(signal.SIGTERM if action == "terminate" else signal.SIGKILL)
                node.start()
            deadline += 8
            restart_time = deadline + 1
        time.sleep(random.choice([0.05, 0.05, 1]))
    for node in victims:
        os.unlink(node.disk.root + "/filler")


def damage_files(workload: Workload, node: Node) -> None:
    """Truncates, overwrites or deletes segment files of one running node, and searches its copies meanwhile."""
    time.sleep(random.uniform(2, 6))
    for _ in range(4):
        paths = glob.glob(node.data_directory + "/shards/*/*.segment") + glob.glob(node.data_directory + "/terms/*")
        for path in random.sample(paths, min(len(paths), 2)):
            with contextlib.suppress(OSError), open(path, "r+b") as file:
                size, action = os.path.getsize(path), random.choice(["truncate", "truncate", "overwrite", "delete"])
                if action == "truncate":
                    file.truncate(random.randint(0, size))
                elif action == "overwrite":
                    os.pwrite(file.fileno(), bytes(min(size // 2, 4096)), random.randint(0, size // 2))
                else:
                    os.unlink(path)
        for stream in list(workload.bulks):
            minimums = {number: bounds[0] for number, bounds in list(workload.bulks[stream].items())}
            status, response = send_request(node.port, "POST", f"/{stream}/_search?max_staleness=0&request_cache=false&preference=_local", {
                "size": 200, "query": {"range": {"item": {"gte": 0}}}, "sort": [{"item": "asc"}], "aggs": {"bulks": {"terms": {"field": "bulk", "size": 50000}}}})
            if status == 200:
                stored = {bucket["key"]: bucket["doc_count"] for bucket in response["aggregations"]["bulks"]["buckets"]}
                if any(stored.get(number, 0) < minimum for number, minimum in minimums.items()):
                    workload.errors.insert(0, f"WRONG ANSWER of {stream}")
            else:
                workload.errors.append(f"search gets {status} {json.dumps(response)[:300]}")
    if not node.is_running():
        workload.errors.insert(0, f"{node.name} EXITED with status {node.process.poll()}")


def run_rounds(options: argparse.Namespace) -> tuple[bool, str]:
    def create_disk(directory: str) -> LoopDisk | TrackedDisk:
        if options.disk != "tracked":
            return LoopDisk(directory, options.disk, options.disk_size)
        disk = TrackedDisk(directory, options.directory_loss, options.page_loss)
        disk.kept_directories = tuple(options.kept_directory)
        os.mkdir(disk.root + "/data")
        disk.mark_synced()
        return disk

    environment = {"POWER_SKIP_FSYNC": "1"} if options.skip_fsync else {"POWER_WRITE_FAULTS": "1"} if options.errors else {}
    with start_nodes(options.nodes, create_disk, options.store, environment,
                     controller_count=options.controllers, launcher=options.upgrade_from) as nodes:
        port, workload, cut_count = nodes[0].port, Workload(nodes, options.padding, options.idle_streams), 0
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.undelete.period": "0s", "cluster.generation.freeze_delay": "5s"}})
        call_api(port, "PUT", "/_index_template/ev", {"index_patterns": ["ev-*"], "data_stream": {}, "template": {
            "settings": {"index.number_of_shards": 2, "index.compaction.seal_delay": "2s"}, "mappings": MAPPINGS}})
        call_api(port, "PUT", "/plain", {"settings": {"index.number_of_shards": 2}, "mappings": MAPPINGS})
        deadline = time.monotonic() + options.seconds
        for round_number in itertools.count():
            if time.monotonic() > deadline:
                return False, f"{round_number} rounds, {cut_count} power losses of a node, {workload.acknowledged_count} acknowledged writes, none lost"
            if options.idle_streams:
                send_request(port, "DELETE", "/filler")
                send_request(port, "PUT", "/filler", {"mappings": MAPPINGS})
            workload.start(round_number)
            time.sleep(random.uniform(1, 5))
            victims = random.sample(nodes, random.choice([1, min(2, len(nodes)), len(nodes), len(nodes), *range(3, len(nodes))]))
            if options.fill:
                fill_disks(workload, victims)
            elif options.disk_failure:
                for node in victims:
                    node.disk.cut_power()
                wait_until(lambda: not any(node.is_running() for node in victims), 25)
                log_message("exit statuses after the disk failure:", [node.process.poll() for node in victims])
            elif options.damage:
                victims = victims[:1]
                damage_files(workload, victims[0])
            elif options.errors:
                for _ in range(6):
                    points = [(call, part, 3) for call in ("fsync", "write", "create", "link", "rename", "unlink", "open", "mkdir") for part in ("/shards/", "/shards/", "/")]
                    wait_for_crash_point(victims[0], points + [("any", "/raft/", 3)] * 8 + [("any", "/terms/", 4), ("any", "/rebuilds/", 8), ("any", "/scratch/", 4)], random.choice(["eio", "enospc"]), 2)
                time.sleep(random.uniform(0, 3))
            elif options.idle_streams:
                time.sleep(random.uniform(3, 10))
                wait_for_crash_point(victims[0], CHECKPOINT_CRASH_POINTS, random.choice(["stop", "stop_after"]), 15)
            else:
                wait_for_crash_point(victims[0], CRASH_POINTS, random.choice(["stop", "stop_after"]), 10)
            if options.kill_first:
                for node in victims:
                    node.stop()
                    node.clear_fault()
                    node.start()
                wait_until(lambda: all(get_health(node).get("status") for node in victims), 25)
                time.sleep(random.uniform(0, 2))
            if options.fill or (options.damage and random.random() < 0.5):
                victims = []
            cut_power(victims)
            cut_count += len(victims)
            for node in victims:
                node.launcher = LAUNCHER
            log_message(f"round {round_number}: cut {[node.name for node in victims]}, acknowledged {workload.acknowledged_count}")
            if len(victims) == 1 and len(nodes) > 1:
                time.sleep(random.uniform(0, 8))
                if options.store and not options.damage and random.random() < 0.4:
                    shutil.rmtree(victims[0].data_directory)
                    os.mkdir(victims[0].data_directory)
                    if options.disk == "tracked":
                        victims[0].disk.mark_synced()
                    log_message("erased the disk of", victims[0].name)
                    victims[0].start()
                    wait_until(lambda: is_green(nodes), 60)
            if victims and random.random() < 0.4:
                for node in victims[1:]:
                    node.start()
                wait_for_crash_point(victims[0], BOOT_CRASH_POINTS, random.choice(["stop", "stop_after"]), 15)
                cut_power(victims[:1])
                cut_count += 1
            for node in nodes:
                if not node.is_running():
                    node.start()
            wait_until(lambda: not all(node.is_running() for node in nodes) or all(get_health(node).get("status") for node in nodes), 60)
            time.sleep(random.uniform(0, 2))
            workload.stop()
            is_recovered = wait_until(lambda: not all(node.is_running() for node in nodes) or is_green(nodes), 120) and all(node.is_running() for node in nodes)
            print_unusual_lines(nodes)
            if not is_recovered:
                for node in victims:
                    log_message(node.name, getattr(node.disk, "changes", ""))
                return True, f"no recovery: exit statuses {[node.process.poll() for node in nodes]}, health {json.dumps(get_health(nodes[0]))[:1500]}"
            violations = workload.list_violations()
            for error in workload.errors[:3]:
                log_message("unexpected:", error)
            violations += [error for error in workload.errors if 'WRONG ANSWER' in error or 'EXITED' in error]
            workload.errors.clear()
            if violations:
                return True, "; ".join(violations)[:2000]
            for stream in [name for name in workload.bulks if name != IDLE_STREAMS][:-2 if round_number % 2 else -4]:
                send_request(port, "DELETE", f"/_data_stream/{stream}")
                del workload.bulks[stream]
            if random.random() < 0.3:
                victims = random.sample(nodes, random.randint(1, len(nodes)))
                victims[0].set_fault(random.choice(["stop", "stop_after"]), "any", random.randint(0, 14), "/")
                for node in victims:
                    node.send_signal(signal.SIGTERM)
                wait_until(lambda: victims[0].is_stopped() or not victims[0].is_running(), 20)
                cut_power(victims)
                cut_count += len(victims)
                log_message("cut during a shutdown:", [node.name for node in victims])
                for node in victims:
                    node.launcher = LAUNCHER
                    node.start()
                wait_until(lambda: is_green(nodes), 90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=DISK_KINDS, default="tracked")
    parser.add_argument("--disk-size", default="700M")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--controllers", type=int, default=0, help="by default three, or one with fewer nodes")
    parser.add_argument("--upgrade-from", default=LAUNCHER, metavar="LAUNCHER", help="the release that each node runs until its first power loss")
    parser.add_argument("--store", action="store_true")
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--padding", type=int, default=600, help="bytes of incompressible text in each event")
    parser.add_argument("--directory-loss", type=float, default=0.7)
    parser.add_argument("--page-loss", type=float, default=0.6)
    parser.add_argument("--kept-directory", action="append", default=[], help="directories whose path contains this lose no entries")
    parser.add_argument("--errors", action="store_true", help="fail single calls with EIO or ENOSPC before each power loss")
    parser.add_argument("--fill", action="store_true", help="fill the disks instead of cutting the power")
    parser.add_argument("--damage", action="store_true", help="damage segment files of one running node in each round")
    parser.add_argument("--disk-failure", action="store_true", help="shut the file systems down while the nodes keep running")
    parser.add_argument("--kill-first", action="store_true", help="kill and restart the nodes shortly before each power loss")
    parser.add_argument("--idle-streams", type=int, default=0)
    parser.add_argument("--skip-fsync", action="store_true")
    arguments = parser.parse_args()
    if arguments.disk == "tracked" and (arguments.fill or arguments.disk_failure):
        parser.error("--fill and --disk-failure need --disk xfs or ext4")
    random.seed(arguments.seed)
    if arguments.disk != "tracked":
        enter_mount_namespace()
    run_case(lambda: run_rounds(arguments))
