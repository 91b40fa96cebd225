#!/usr/bin/env python3
"""Lets two leaders without a group write to, roll over, delete and recreate the same names, and checks the merge.

Each name gets its own seeded operations, so one partition tries many histories. Values of the field `value` have random types.
Exit status: 0 if every merge is valid, 1 if one violates a promise of docs/catalog.md, 2 on a setup error.
"""
import argparse
import collections
import concurrent.futures
import dataclasses
import itertools
import os
import pathlib
import random
import sys
import traceback
from typing import Any

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
os.environ.setdefault("CONVOY", str(ROOT_DIRECTORY / "bin/convoy"))
sys.path.append(str(ROOT_DIRECTORY / "system-tests/cases/lib"))

from common import Cluster, call_api, is_reconciled, is_writable, log_message, send_request, start_cluster, wait_until  # noqa: E402

VALUES = (5, 1.5, "heavy", "2027-01-02", True, {"a": 1}, {"a": "x"}, {"a": {"b": 1}}, [1, 2], [{"a": 1}], None)
OPERATIONS = ("write", "write", "write", "rollover", "delete_name", "delete_generation", "delete_document", "flush")
TIMEOUT_SECONDS = 150
SERIALS = itertools.count()


@dataclasses.dataclass
class Document:
    index_name: str
    index_uuid: str
    source: dict[str, Any]
    writer: str


class NameHistory:
    """The operations on one stream or plain index since the last merge. A role is `shared`, `former` or `later`."""

    def __init__(self, name: str, seed: str) -> None:
        self.name, self.is_stream, self.generator = name, name.startswith("ev"), random.Random(seed)
        self.documents: dict[str, Document] = {}
        self.operations: list[str] = []
        self.clear_deletions()

    def clear_deletions(self) -> None:
        self.deleted_uuids: dict[str, set[str]] = collections.defaultdict(set)
        self.deleted_ids: set[str] = set()
        self.name_deleters: set[str] = set()
        self.writers: set[str] = set()
        self.is_indeterminate = False

    def list_uuids(self, port: int, target: str) -> dict[str, str]:
        status, response = send_request(port, "GET", f"/{target}/_settings")
        return {name: entry["settings"]["index"]["uuid"] for name, entry in response.items()} if status == 200 else {}

    def send_change(self, port: int, role: str, method: str, path: str, body: Any = None) -> Any:
        status, response = send_request(port, method, path, body, timeout=50)
        self.operations.append(f"{role}: {method} {path} {body or ''} {status} {response.get('_index', '')}")
        self.is_indeterminate |= status <= 0 or status >= 500
        return response if 200 <= status < 300 else None

    def run_operation(self, port: int, role: str, operation: str) -> None:
        uuids = self.list_uuids(port, self.name)
        if operation == "write":
            serial = next(SERIALS)
            source = {"@timestamp": 1799020800000 + serial, "serial": serial, f"value{serial // 2000}": self.generator.choice(VALUES)}
            response = self.send_change(port, role, "PUT", f"/{self.name}/_create/d{serial}?timeout=5s", source)
            self.writers.add(role)
            if response:
                index_name = response["_index"]
                self.documents[f"d{serial}"] = Document(index_name, self.list_uuids(port, index_name)[index_name], source, role)
        elif operation == "rollover" and self.is_stream:
            self.send_change(port, role, "POST", f"/{self.name}/_rollover")
        elif operation == "flush":
            send_request(port, "POST", f"/{self.name}/_flush")
        elif operation == "delete_name":
            purge = self.generator.choice(["", "?purge=true"])
            if self.send_change(port, role, "DELETE", f"{'/_data_stream' * self.is_stream}/{self.name}{purge}"):
                self.deleted_uuids[role].update(uuids.values())
                self.name_deleters.add(role)
        elif operation == "delete_generation" and len(uuids) > 1:
            index_name = self.generator.choice(sorted(uuids))
            if self.send_change(port, role, "DELETE", f"/{index_name}"):
                self.deleted_uuids[role].add(uuids[index_name])
        elif operation == "delete_document":
            ids = [key for key, document in self.documents.items()
                   if document.writer in ("shared", role) and uuids.get(document.index_name) == document.index_uuid]
            for key in self.generator.sample(ids, min(1, len(ids))):
                self.writers.add(role)
                if self.send_change(port, role, "DELETE", f"/{self.documents[key].index_name}/_doc/{key}?timeout=5s"):
                    self.deleted_ids.add(key)

    def run_operations(self, port: int, role: str) -> None:
        choices = ("write", "write", "write", "rollover") if role == "shared" else OPERATIONS
        for _ in range(self.generator.randrange(6)):
            self.run_operation(port, role, self.generator.choice(choices))

    def search_hits(self, port: int) -> list[dict[str, Any]]:
        responses = []

        def try_search() -> bool:
            responses.append(send_request(port, "GET", f"/{self.name}*/_search?size=1000&max_staleness=0"))
            return responses[-1][0] == 200 and not responses[-1][1]["_shards"]["failed"]
        if not wait_until(try_search, TIMEOUT_SECONDS):
            raise RuntimeError(f"{self.name} on port {port}: {responses[-1]} after {self.operations}")
        return sorted(responses[-1][1]["hits"]["hits"], key=lambda hit: (hit["_id"], hit["_index"]))

    def find_violations(self, stored: dict[str, dict[str, Any]]) -> list[str]:
        violations, kept_uuids = [], {document.index_uuid for key, document in self.documents.items() if key in stored}
        for key, document in self.documents.items():
            deleters = {role for role, uuids in self.deleted_uuids.items() if document.index_uuid in uuids}
            if key in stored:
                if key in self.deleted_ids:
                    violations.append(f"{key} was deleted by id")
                elif "later" in deleters or (deleters and "later" not in self.writers):
                    violations.append(f"{key} was deleted with its index by {deleters}")
                elif stored[key]["_source"] != document.source:
                    violations.append(f"{key} has another source")
            elif key not in self.deleted_ids:
                if document.writer == "later":
                    is_expected = "later" not in deleters
                else:
                    is_expected = not deleters and "later" not in self.name_deleters
                if is_expected or document.index_uuid in kept_uuids:
                    violations.append(f"{key} of {document.writer} in {document.index_name} is lost")
        return violations

    def check_merge(self, ports: list[int]) -> list[str]:
        """Returns the violations, and makes the merged state the start of the next history."""
        results = [self.search_hits(port) for port in ports]
        stored = {hit["_id"]: hit for hit in results[0]}
        violations = [] if self.is_indeterminate else self.find_violations(stored)
        if len(stored) < len(results[0]):
            violations.append("a document is stored twice")
        if any(result != results[0] for result in results):
            violations.append("the regions differ")
        report = [f"{self.name}: {violations}; stored {[(hit['_index'], hit['_id']) for hit in results[0]]}\n    "
                  + "\n    ".join(self.operations)] if violations else []
        uuids = self.list_uuids(ports[0], self.name + "*")
        self.documents = {key: Document(hit["_index"], uuids[hit["_index"]], hit["_source"], "shared") for key, hit in stored.items()}
        self.operations.append(f"merged: {[(hit['_index'], hit['_id']) for hit in results[0]]}")
        self.clear_deletions()
        return report


def run_rounds(cluster: Cluster, arguments: argparse.Namespace, executor: concurrent.futures.Executor) -> int:
    ports = {region: cluster.get_port(region) for region in ("home", "east", "west")[:arguments.regions]}
    generator, leader, violation_count = random.Random(arguments.seed), "home", 0
    wait_until(lambda: is_writable(ports[leader]), TIMEOUT_SECONDS, "home is writable")
    for port in ports.values():
        call_api(port, "DELETE", "/_failover/group")
    call_api(ports[leader], "PUT", "/_index_template/ev", {"index_patterns": ["ev-*"], "data_stream": {}})
    histories = [NameHistory(f"{kind}-{number:03}", f"{arguments.seed}{kind}{number}")
                 for kind in ("ev", "doc") for number in range(arguments.names // 2)]

    def run_phase(region: str, role: str) -> None:
        wait_until(lambda: is_writable(ports[region]), TIMEOUT_SECONDS, f"{region} is writable")
        list(executor.map(lambda history: history.run_operations(ports[region], role), histories))

    def restart_at_random(region: str) -> None:
        if generator.random() < 0.4:
            for command in ("kill", "start"):
                cluster.run_command(command, region)

    def promote_region(region: str) -> None:
        wait_until(lambda: send_request(ports[region], "POST", "/_failover/promote", timeout=45)[0] == 200, TIMEOUT_SECONDS, "a promotion")

    def promote_before_report(region: str, successor: str) -> None:
        """Lets `region` learn the epoch of `successor` from the third region."""
        for command in (("pause", successor), ("heal",), ("partition", region, successor)):
            cluster.run_command(*command)
        wait_until(lambda: call_api(ports[region], "GET", "/_failover")["leader"] == successor, TIMEOUT_SECONDS, f"{region} enters the epoch")
        promote_region(region)
        cluster.run_command("resume", successor)

    def check_merges() -> int:
        wait_until(lambda: is_reconciled(ports[leader]), TIMEOUT_SECONDS, f"{leader} has merged every tail")
        log_message("indeterminate names:", sum(history.is_indeterminate for history in histories))
        reports = [report for result in executor.map(lambda history: history.check_merge(list(ports.values())), histories)
                   for report in result]
        print(*reports, f"{sum(len(history.documents) for history in histories)} documents", sep="\n", flush=True)
        return len(reports)

    for _ in range(arguments.rounds):
        run_phase(leader, "shared")
        violation_count += check_merges()
        successor, *bystanders = generator.sample([region for region in ports if region != leader], len(ports) - 1)
        cluster.run_command("partition", leader, successor)
        for region in bystanders:
            cluster.run_command("partition", region, leader if arguments.promote_again else generator.choice([leader, successor]))
        run_phase(leader, "former")
        restart_at_random(leader)
        promote_region(successor)
        run_phase(successor, "later")
        if arguments.promote_again:
            promote_before_report(leader, successor)
        else:
            leader = successor
        cluster.run_command("heal")
        restart_at_random(generator.choice(list(ports)))
        violation_count += check_merges()
    return violation_count


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regions", type=int, default=2, choices=(2, 3))
    parser.add_argument("--nodes", type=int, default=1, help="nodes per region")
    parser.add_argument("--names", type=int, default=80)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--promote-again", action="store_true", help="with three regions, the former leader leads the merge")
    return parser.parse_args()


if __name__ == "__main__":
    try:
        parsed_arguments = parse_arguments()
        with start_cluster(parsed_arguments.regions, parsed_arguments.nodes) as local_cluster, \
                concurrent.futures.ThreadPoolExecutor(20) as thread_pool:
            total = run_rounds(local_cluster, parsed_arguments, thread_pool)
    except Exception as error:
        traceback.print_exc()
        print("SETUP ERROR:", repr(error))
        sys.exit(2)
    print(f"{'VIOLATION' if total else 'OK'}: {total} violations")
    sys.exit(int(bool(total)))
