"""Sends requests to the nodes of a cluster, and writes them with their responses to a record. Times are of the monotonic clock."""
from __future__ import annotations

import collections
import contextlib
import http.client
import itertools
import json
import random
import threading
import time
from collections.abc import Iterator
from typing import Any, TextIO, TypedDict
from urllib.parse import quote

from common import Cluster, call_api
from record import Entry, get_region

CLIENT_TIMEOUT_SECONDS = 25
BASE_MILLIS = 1799020800000
MAX_PENDING_REQUESTS = 24
# A number whose spelling a parser would change. It replaces the string "RAW" in a source.
RAW_NUMBER = "1.10"
SHARED_TARGETS = ("doc-main", "doc-wide", "ev-main", "ev-wide")
MAPPINGS = {"properties": {"@timestamp": {"type": "date"}, "raw": {"type": "double"}, "p": {"enabled": False},
                           **{name: {"type": "keyword"} for name in ("group", "key", "marker")},
                           **{name: {"type": "long"} for name in ("serial", "bucket", "a", "b")}}}
ITEM_PARAMETERS = ("_index", "version", "version_type", "if_seq_no", "if_primary_term")
RESULT_FIELDS = ("status", "result", "_index", "_version", "_seq_no", "_primary_term", "_forwarded_to")


class Node(TypedDict):
    name: str
    region: str
    port: int


def list_nodes(cluster: Cluster) -> list[Node]:
    return [Node(name=node["name"], region=node["name"].split("-")[0], port=cluster.get_port(node["name"])) for node in cluster.list_nodes()]


def put_template(port: int, patterns: list[str], shard_count: int, settings: Entry, is_stream: bool = False) -> None:
    call_api(port, "PUT", f"/_index_template/{patterns[0].strip('*')}-template", {
        "index_patterns": patterns, "priority": len(patterns[0]), **({"data_stream": {}} if is_stream else {}),
        "template": {"settings": {"number_of_shards": shard_count, **settings}, "mappings": MAPPINGS}})


def get_target_path(target: str) -> str:
    return ("/_data_stream/" if target.startswith("ev") else "/") + target


def create_targets(port: int, settings: Entry) -> None:
    for prefix in ("doc-", "doc-wide", "ev-", "ev-wide"):
        put_template(port, [prefix + "*"], 2 if "wide" in prefix else 1, settings, prefix.startswith("ev"))
    for target in SHARED_TARGETS:
        call_api(port, "PUT", get_target_path(target))


class Recorder:
    def __init__(self, nodes: list[Node], record_file: TextIO) -> None:
        self.ports, self.record_file = {node["name"]: node["port"] for node in nodes}, record_file
        self.region_count = len({node["region"] for node in nodes})
        self.condition, self.serials = threading.Condition(), itertools.count(1)
        self.pending_counts: collections.Counter[str] = collections.Counter()
        self.refusal_times: dict[str, float] = collections.defaultdict(float)
        self.writer_count, self.is_suspended = 0, False
        # The fault schedule sets these. No client selects a node of `excluded_region`, which leads itself.
        self.leader, self.isolated_region, self.excluded_region, self.feature_level = "home", "", "", 0
        self.is_failing_over, self.is_tail_unannounced = False, False

    def add_entry(self, kind: str, **fields: Any) -> Entry:
        entry = {"number": next(self.serials), "kind": kind, **fields}
        with self.condition:
            self.record_file.write(json.dumps(entry) + "\n")
        return entry

    @contextlib.contextmanager
    def begin_write(self) -> Iterator[None]:
        """Waits while writes are suspended."""
        with self.condition:
            self.condition.wait_for(lambda: not self.is_suspended)
            self.writer_count += 1
        try:
            yield
        finally:
            with self.condition:
                self.writer_count -= 1
                self.condition.notify_all()

    @contextlib.contextmanager
    def suspend_writes(self) -> Iterator[None]:
        """Waits for the running writes, and blocks further ones."""
        with self.condition:
            self.is_suspended = True
            self.condition.wait_for(lambda: not self.writer_count)
        try:
            yield
        finally:
            with self.condition:
                self.is_suspended = False
                self.condition.notify_all()

    def select_node(self, region: str = "") -> str:
        """Limits the requests per node, so that a paused node does not block every thread."""
        names = [name for name in self.ports if name.startswith(region)]
        names = [name for name in names if name.split("-")[0] != self.excluded_region] or (
            [name for name in self.ports if name.split("-")[0] != self.excluded_region])
        return random.choice([name for name in names if self.pending_counts[name] <= MAX_PENDING_REQUESTS / len(self.ports)
                              and self.refusal_times[name] < time.monotonic() - 0.3] or names)

    def select_freshness(self, node: str, last_write: Entry | None) -> Entry:
        """Returns the fields of a read's entry. `follows` numbers the write that the read must show."""
        choices: list[Entry] = [{"parameters": ""}, {"parameters": "preference=_local"}, {"parameters": "max_staleness=0", "max_staleness_ms": 0},
                                {"parameters": "max_staleness=300ms&preference=_local", "max_staleness_ms": 300}]
        if last_write and last_write.get("token"):
            if last_write["has_refresh"] and get_region(last_write) == node.split("-")[0] and random.random() < 0.7:
                return {"parameters": "preference=_local"}
            choices += [{"parameters": f"min_checkpoint={quote(last_write['token'])}&preference=_local", "follows": last_write["number"]}] * 2
        return dict(random.choice(choices))

    def send_request(self, node: str, method: str, path: str, body: Any = None, timeout: float = CLIENT_TIMEOUT_SECONDS) -> tuple[Entry, Entry]:
        """Returns the exchange and the response, in which fractions keep their spelling. Status 0 is a timeout or reset, -1 a refusal."""
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=timeout)
        exchange: Entry = {"node": node, "start": time.monotonic()}
        response: Entry = {}
        with self.condition:
            self.pending_counts[node] += 1
        try:
            connection.request(method, path, body if body is None or isinstance(body, str) else json.dumps(body), {"Content-Type": "application/json"})
            answer = connection.getresponse()
            response = json.loads(answer.read() or "{}", parse_float=str)
            exchange["status"] = answer.status
            if "_checkpoint" in response and answer.getheader("X-Convoy-Checkpoint") == response["_checkpoint"]:
                exchange["token"] = response["_checkpoint"]
            if isinstance(response.get("error"), dict):
                exchange.update(error=response["error"].get("type"), reason=str(response["error"].get("reason"))[:300])
        except ConnectionRefusedError:
            exchange["status"], self.refusal_times[node] = -1, time.monotonic()
        except (OSError, http.client.HTTPException, ValueError):
            exchange["status"] = 0
        finally:
            connection.close()
            with self.condition:
                self.pending_counts[node] -= 1
        exchange["end"] = time.monotonic()
        if exchange["status"] == 500:
            self.add_entry("server_error", path=path, **exchange)
        return exchange, response

    def send_bulk(self, workload: str, target: str, items: list[Entry], node: str | None = None, parameters: str = "", **fields: Any) -> Entry:
        lines = []
        for item in items:
            action = item["action"]
            metadata = {**{name: item[name] for name in ITEM_PARAMETERS if name in item}, **({"_id": item["id"]} if "id" in item else {})}
            lines.append({"update" if action == "upsert" else action: metadata})
            if action != "delete":
                lines.append({"doc": item["source"], "doc_as_upsert": action == "upsert"} if action in ("update", "upsert") else item["source"])
        body = "".join(json.dumps(line) + "\n" for line in lines).replace('"RAW"', RAW_NUMBER)
        has_refresh = workload != "merge" and random.random() < 0.04
        parameters = parameters or "timeout=" + random.choice(["200ms", "1s", "1s", "3s", "3s", "12s"])
        exchange, response = self.send_request(node or self.select_node(), "POST", f"/{target}/_bulk?refresh={str(has_refresh).lower()}&{parameters}", body)
        results = []
        for answer in (next(iter(item.values())) for item in response.get("items", [])):
            result = {name: answer[name] for name in RESULT_FIELDS if name in answer}
            results.append({**result, "error": answer["error"]["type"], "reason": answer["error"]["reason"][:200]} if "error" in answer else result)
        results = results or [{"status": exchange["status"], "error": exchange.get("error")}] * len(items)
        return self.add_entry("write", workload=workload, target=target, items=items, results=results, has_refresh=has_refresh, **exchange, **fields)

    def search_documents(self, node: str, target: str, body: Entry, fields: Entry, is_scroll: bool = False) -> tuple[Entry, list[Entry]]:
        """Returns the response and the hits of all pages. Adds the exchange and the response's metadata to `fields`."""
        exchange, response = self.send_request(node, "POST", f"/{target}/_search?timeout=5s&{'scroll=30s&' * is_scroll}{fields['parameters']}", body)
        fields.update(exchange, **extract_read_metadata(response))
        if is_scroll and exchange["status"] == 200:
            return response, self.read_pages(get_region(exchange), response, fields)
        return response, response.get("hits", {}).get("hits", [])

    def read_pages(self, region: str, first: Entry, fields: Entry) -> list[Entry]:
        """Reads a scroll to its end. Repeats pages at random and after errors, but never the first id (search-13)."""
        hits, scroll_id, is_first_id, problems = list(first["hits"]["hits"]), first["_scroll_id"], True, []
        fields.update(is_unfinished=True, page_problems=problems)
        for _ in range(60):
            # A timeout of 2 ms imitates a lost response.
            timeouts = ([] if is_first_id else random.choice([[0.002], [], [CLIENT_TIMEOUT_SECONDS]])) + [CLIENT_TIMEOUT_SECONDS]
            answers = [self.send_request(self.select_node(region), "POST", "/_search/scroll", {"scroll": "30s", "scroll_id": scroll_id}, timeout)
                       for timeout in timeouts]
            pages = [response for exchange, response in answers if exchange["status"] == 200]
            if any(page["hits"]["hits"] != pages[0]["hits"]["hits"] for page in pages):
                problems.append("a repeated scroll id returned another page")
            problems += [f"the latest scroll id got 400 {exchange.get('reason')}" for exchange, _ in answers if exchange["status"] == 400]
            if not pages and (is_first_id or answers[-1][0]["status"] in (400, 404)):
                break
            if pages and not pages[0]["hits"]["hits"]:
                fields["is_unfinished"] = False
                break
            if pages:
                hits += pages[0]["hits"]["hits"]
                scroll_id, is_first_id = pages[0]["_scroll_id"], False
        self.send_request(self.select_node(region), "DELETE", "/_search/scroll", {"scroll_id": scroll_id})
        return hits


def extract_read_metadata(response: Entry) -> Entry:
    return {"freshness": response.get("_freshness") or response.get("error", {}).get("_freshness"),
            "failed_shard_count": response.get("_shards", {}).get("failed"),
            **({"total": response["hits"]["total"]["value"]} if "hits" in response else {})}
