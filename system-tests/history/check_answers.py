#!/usr/bin/env python3
"""Compares searches and aggregations with a model, while nodes and regions fail, are restored and are upgraded.

It covers replayed, updated and deleted events, external versions, write aliases, undelete, snapshots and the field types of feature level 4.
Exit status: 0 if the record is valid, 1 if it violates a promise, 2 on a setup error.
"""
import argparse
import collections
import concurrent.futures
import contextlib
import copy
import json
import multiprocessing
import pathlib
import sys
import time
import traceback

import library_path  # noqa: F401
from clients import create_targets
from fault_schedule import DISK_FAULTS, NODE_FAULTS, RECOVERY_TIMEOUT_SECONDS, REGION_FAULTS, FaultSchedule
from search_model import compute_values, find_differences
from sole_writers import WRITE_DEADLINE_SECONDS, StreamWriter, UnsearchedWriter, VersionedWriter
from upgrade_schedule import UpgradeSchedule, use_old_release

from common import call_api, is_writable, log_message, send_request, start_cluster, wait_until
from snapshots import register_repository, restore_target

# The class of each target's writer, and whether it needs feature level 4.
WRITERS = {"stream-basic": (StreamWriter, False), "stream-basic2": (StreamWriter, False), "stream-extended": (StreamWriter, True),
           "stream-unsearched": (UnsearchedWriter, False), "versioned-a": (VersionedWriter, True), "versioned-b": (VersionedWriter, True)}
INDEX_FAULTS = ("undelete", "restore_snapshot")
CLOCK_TOLERANCE_SECONDS = 0.002
MIN_WRITE_COUNT, WINDOW_SECONDS = 5, 60


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("record_directory", type=pathlib.Path)
    parser.add_argument("--check", action="store_true", help="check an existing record, and start no cluster")
    parser.add_argument("--plant", action="store_true", help="plant errors in a valid record, which the checker must find")
    parser.add_argument("--regions", type=int, default=3, choices=(1, 2, 3))
    parser.add_argument("--nodes", type=int, default=3, help="nodes per region; node faults need at least 3")
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=("none", *NODE_FAULTS, *REGION_FAULTS, *DISK_FAULTS, *INDEX_FAULTS))
    parser.add_argument("--upgrade", metavar="LAUNCHER", help="start on this earlier release, and upgrade one node before each fault")
    return parser.parse_args()


class WriterProcess(multiprocessing.Process):
    """Holds step_lock during each write and its searches."""

    def __init__(self, name, nodes, record_directory):
        super().__init__(name=name, daemon=True)
        self.nodes, self.record_path, self.step_lock = nodes, record_directory / f"{name}.jsonl", multiprocessing.Lock()
        self.suspend_event, self.stop_event, self.restore_event, self.created_event = (multiprocessing.Event() for _ in range(4))
        self.write_count = multiprocessing.Value("i", 0)

    def create_target(self, writer, is_extended):
        for node in self.nodes:
            if is_writable(node["port"]) and (not is_extended or send_request(
                    node["port"], "GET", "/_cluster/upgrade")[1].get("feature_level", 0) >= 4):
                try:
                    writer.create_target(node["port"])
                except RuntimeError as error:
                    log_message(self.name, error)
                    return "already_exists" in str(error)
                return True
        return False

    def run(self):
        writer_class, is_extended = WRITERS[self.name]
        with open(self.record_path, "w", buffering=1) as record_file:
            writer = writer_class(self.name, self.nodes, record_file, is_extended)
            while not self.create_target(writer, is_extended):
                time.sleep(1)
            self.created_event.set()
            while not self.stop_event.wait(0.05):
                if not self.suspend_event.is_set():
                    with self.step_lock:
                        if self.restore_event.is_set():
                            self.restore_event.clear()
                            writer.handle_restore()
                        writer.send_write()
                        self.write_count.value = writer.write_count
                        writer.send_searches()
            for node in self.nodes:
                wait_until(lambda node=node: writer.read_all_documents(node) is not None, RECOVERY_TIMEOUT_SECONDS,
                           f"{node['name']} answers a fresh read of {self.name}")
                for _ in range(10):
                    writer.send_read("search", node, "max_staleness=0&preference=_local", writer.generator.create_search(writer.max_serial), 20)


@contextlib.contextmanager
def suspend_writers(writers):
    for writer in writers:
        writer.suspend_event.set()
    for writer in writers:
        if not writer.step_lock.acquire(timeout=WRITE_DEADLINE_SECONDS):
            raise RuntimeError(f"the writer of {writer.name} did not finish its write")
    try:
        yield
    finally:
        for writer in writers:
            writer.step_lock.release()
            writer.suspend_event.clear()


def create_schedule(base_class, cluster, nodes, seed, writers):
    class IndexRestoreSchedule(base_class):
        def inject_fault(self, name):
            """Replaces a target by its restored copy, which must have the same documents, tombstones and aliases."""
            if name not in INDEX_FAULTS:
                super().inject_fault(name)
            elif all(writer.created_event.is_set() for writer in writers):
                writer = self.generator.choice(writers)
                with suspend_writers([writer]):
                    self.replace_target(writer.name, name == "undelete")
                    writer.restore_event.set()

        def replace_target(self, target, is_undelete):
            leader = self.wait_for_convergence("*")
            self.wait_for_green(leader)
            port, snapshot = cluster.get_port(leader), f"snapshot-{time.monotonic_ns()}"
            path = ("/_data_stream/" if target.startswith("stream") else "/") + target
            if is_undelete:
                call_api(port, "DELETE", path)
                entry = call_api(port, "GET", f"/_snapshot/deleted/{target}")["snapshots"][-1]["snapshot"]
                wait_until(lambda: call_api(port, "GET", f"/_snapshot/deleted/{entry}")["snapshots"][0]["state"] == "SUCCESS",
                           RECOVERY_TIMEOUT_SECONDS, f"the snapshot {entry} is complete")
                repository, snapshot = "deleted", entry
            else:
                register_repository(cluster, leader, snapshot)
                call_api(port, "PUT", f"/_snapshot/{snapshot}/only?wait_for_completion=true", {"indices": target})
                call_api(port, "DELETE", path + "?purge=true")
                repository, snapshot = snapshot, "only"
            if len(self.regions) == 3 and self.generator.random() < 0.5:
                self.restore_in_tail(leader, repository, snapshot)
            else:
                restore_target(port, repository, snapshot)
            log_message("replaced", target)

        def restore_in_tail(self, leader, repository, snapshot):
            """Restores on a leader that has just been cut off, so that its successor gets the result by a merge."""
            self.run_commands([("partition", leader, region) for region in self.regions if region != leader])
            restore_target(cluster.get_port(leader), repository, snapshot)
            self.replace_leader(leader, None)
            self.wait_for_convergence("*")

    schedule = IndexRestoreSchedule(cluster, nodes, seed)
    schedule.suspend_writes = lambda: suspend_writers(writers)
    return schedule


def record_history(arguments):
    arguments.record_directory.mkdir(parents=True)
    schedule_class = FaultSchedule
    if arguments.upgrade:
        use_old_release(arguments.upgrade)
        schedule_class = UpgradeSchedule
    with start_cluster(arguments.regions, arguments.nodes) as cluster:
        print("cluster directory:", cluster.directory, flush=True)
        nodes = [{"name": node["name"], "region": node["name"].split("-")[0], "port": cluster.get_port(node["name"])}
                 for node in cluster.list_nodes()]
        wait_until(lambda: is_writable(nodes[0]["port"]), 60, "home is writable")
        # FaultSchedule reads these targets to detect convergence.
        create_targets(nodes[0]["port"], {})
        for node in () if arguments.upgrade else nodes:
            call_api(node["port"], "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "2s"}})
        writers = [WriterProcess(name, nodes, arguments.record_directory) for name in WRITERS]
        schedule = create_schedule(schedule_class, cluster, nodes, arguments.seed, writers)
        schedule.wait_for_convergence()
        for writer in writers:
            writer.start()
        time.sleep(15)
        default_faults = ((NODE_FAULTS + DISK_FAULTS[1:]) * (arguments.nodes >= 3) + REGION_FAULTS * (arguments.regions > 1)
                          + ("restore_region",) * 3 * (arguments.regions == 3) + INDEX_FAULTS)
        try:
            schedule.inject_faults(arguments.faults or default_faults, arguments.seconds)
            for writer in writers:
                min_count = max(MIN_WRITE_COUNT, writer.write_count.value + 1)
                wait_until(lambda writer=writer, min_count=min_count: writer.write_count.value >= min_count, RECOVERY_TIMEOUT_SECONDS,
                           f"{writer.name} has recorded {min_count} writes")
        finally:
            for writer in writers:
                writer.stop_event.set()
        for writer in writers:
            writer.join(WRITE_DEADLINE_SECONDS + RECOVERY_TIMEOUT_SECONDS)
            if writer.exitcode != 0:
                raise RuntimeError(f"the writer of {writer.name} has the exit status {writer.exitcode}")


def check_read(entry, documents, last_write, is_versioned, rankings):
    """Returns the differences from the model, or None if the response promises nothing."""
    if entry["kind"] == "all":
        actual = collections.Counter(map(tuple, entry["documents"]))
        expected = collections.Counter((key, values["serial"][0]) for key, values in documents.items())
        return [f"{name} {list(pairs)[:5]} of {len(pairs)}" for name, pairs in (("missing", expected - actual), ("unexpected", actual - expected))
                if pairs]
    if entry["status"] != 200:
        return [json.dumps(entry["response"])[:300]] if entry["status"] in (400, 500) else None
    freshness, hits = entry["response"]["_freshness"], entry["response"]["hits"]["hits"]
    if entry["kind"] == "token":
        serials = entry["body"]["query"]["terms"]["serial"]
        expected = {serial for key, serial, _ in last_write["changes"] if serial in serials and documents.get(key, {}).get("serial") == [serial]}
        missing = expected - {hit["_source"]["serial"] for hit in hits}
        return [f"the token's serials {missing} are missing"] if missing else []
    if "max_staleness=0" not in entry["parameters"] and (
            freshness.get("incomplete") or entry["start"] - freshness["staleness_ms"] / 1000 - CLOCK_TOLERANCE_SECONDS < last_write["end"]):
        return None
    if entry["kind"] == "search":
        return find_differences(entry["body"], entry["response"], documents, is_versioned)
    scores, query = [hit["_score"] for hit in hits], json.dumps(entry["body"]["query"])
    if query not in rankings:
        rankings[query] = scores
        return None
    return [f"scores {scores}, but another copy had {rankings[query]}"] if scores != rankings[query] else []


def check_entries(entries, is_versioned):
    """Returns (violations, counts)."""
    documents, serials, rankings, violations, counts, last_write = {}, {}, {}, [], collections.Counter(), None
    for line_number, entry in enumerate(entries, 1):
        if entry["kind"] == "write":
            last_write, rankings, differences = entry, {}, entry["errors"]
            counts.update({"writes": 1, "changes": len(entry["changes"]), "write retries": len(entry["attempts"]) - 1})
            for key, serial, timestamp_serial in entry["changes"]:
                if serial > serials.get(key, 0):
                    serials[key] = serial
                    documents.pop(key, None)
                    if timestamp_serial:
                        documents[key] = compute_values(serial, timestamp_serial)
        else:
            differences = check_read(entry, documents, last_write, is_versioned, rankings) if last_write else None
            counts[f"{entry['kind']} checked" if differences is not None else f"unchecked {entry['status']}"] += 1
        if differences:
            violations.append(f"line {line_number} at {entry['start']:.3f} {entry['kind']} {entry.get('node')} "
                              f"{entry.get('parameters', '')[:40]} {json.dumps(entry.get('body'))}: {differences[:2]}")
    return violations, counts


def read_entries(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def check_file(path):
    entries = read_entries(path)
    violations, counts = check_entries(entries, WRITERS[path.stem][0].is_versioned)
    ends = [entry["end"] for entry in entries if entry["kind"] == "write"]
    if not counts["all checked"] or not counts["search checked"] or len(ends) < MIN_WRITE_COUNT:
        violations.append(f"too little was recorded: {dict(counts)}")
    counts["long write gaps"] = sum(later - earlier > WINDOW_SECONDS for earlier, later in zip(ends, ends[1:]))
    return [f"{path.name}: {violation}" for violation in violations], counts


def check_record(record_directory):
    with concurrent.futures.ProcessPoolExecutor() as executor:
        results = list(executor.map(check_file, [record_directory / f"{name}.jsonl" for name in WRITERS]))
    for violations, _ in results:
        print(*violations[:6], *violations[6:][-2:], sep="\n", end="\n" * bool(violations))
    counts = sum((file_counts for _, file_counts in results), collections.Counter())
    violation_count = sum(len(violations) for violations, _ in results)
    print(f"{'VIOLATION' if violation_count else 'OK'}: {violation_count} violations, {dict(sorted(counts.items()))}")
    return int(bool(violation_count))


def check_planted_hits(entries, is_versioned):
    """Removes the first hit of every second response. Returns whether that is rejected in each kind of search."""
    entries = copy.deepcopy(entries)
    for entry in entries[::2]:
        del entry.get("response", {}).get("hits", {}).get("hits", [])[:1]
    kinds = count_rejected_kinds(entries, is_versioned)
    print(f"missing hits: rejected by {dict(kinds)}")
    return all(kinds[kind] for kind in ("search", "token", "ranking"))


def count_rejected_kinds(entries, is_versioned):
    return collections.Counter(violation.split()[4] for violation in check_entries(entries, is_versioned)[0])


def check_planted_errors(record_directory):
    """Hides one put or delete from the model, or adds a write that no node has. Searches and final reads must both expose each."""
    is_correct = check_planted_hits(read_entries(record_directory / "versioned-a.jsonl"), True)
    for name, (writer_class, _) in WRITERS.items():
        entries = read_entries(record_directory / f"{name}.jsonl")
        changes = [change for entry in entries if entry["kind"] == "write" for change in entry["changes"]]
        last_serials = {key: serial for key, serial, _ in sorted(changes, key=lambda change: change[1])}
        put_keys = {key for key, _, timestamp_serial in changes if timestamp_serial}
        first_write = next(entry for entry in entries if entry["kind"] == "write")
        planted_records = {"lost write": [{**first_write, "changes": [("lost", 1, 1)]}, *entries]}
        for error, is_delete in [("unexpected put", False)] + [("unexpected delete", True)] * (writer_class is not UnsearchedWriter):
            serial = next(serial for key, serial, timestamp_serial in changes
                          if last_serials[key] == serial and key in put_keys and (timestamp_serial is None) == is_delete)
            planted_records[error] = [{**entry, "changes": [change for change in entry["changes"] if change[1] != serial]}
                                      if entry["kind"] == "write" else entry for entry in entries]
        for error, planted_entries in planted_records.items():
            kinds = count_rejected_kinds(planted_entries, writer_class.is_versioned)
            print(f"{name}, {error}: rejected by {dict(kinds)}")
            is_correct &= bool(kinds["all"] and kinds["search"])
    return int(not is_correct)


if __name__ == "__main__":
    try:
        parsed_arguments = parse_arguments()
        if parsed_arguments.plant:
            sys.exit(check_planted_errors(parsed_arguments.record_directory))
        if not parsed_arguments.check:
            record_history(parsed_arguments)
        sys.exit(check_record(parsed_arguments.record_directory))
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
