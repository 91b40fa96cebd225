"""Concurrent clients that contend for a few ids, and record each request with its response.

A key group is three ids in one index or stream. It belongs to one process, so each process's record can be checked alone.
Every write but an event's create stores a unique serial in the field `serial`. Times are of the system's monotonic clock.
"""
import itertools
import json
import random
import threading
import time

from common import call_api, send_request

BASE_MILLIS = 1799020800000
CLIENT_TIMEOUT_SECONDS = 25
THREAD_COUNT = 10
MAX_UNKNOWN_COUNT = 5
SHARED_TARGETS = ("doc-main", "doc-wide", "ev-main", "ev-wide")
COMPACTION_SETTINGS = {"index.compaction.seal_delay": "2s", "index.compaction.erasure_delay": "6s", "index.retention_lease.period": "8s"}


def create_targets(port, settings):
    properties = {"@timestamp": {"type": "date"}, "group": {"type": "keyword"}, "key": {"type": "keyword"},
                  **{name: {"type": "long"} for name in ("serial", "a", "b")}}
    for prefix in ("doc-", "doc-wide", "ev-", "ev-wide"):
        call_api(port, "PUT", f"/_index_template/{prefix}template", {
            "index_patterns": [prefix + "*"], "priority": len(prefix), **({"data_stream": {}} if prefix.startswith("ev") else {}),
            "template": {"settings": {"number_of_shards": 2 if "wide" in prefix else 1, **settings},
                         "mappings": {"properties": properties}}})
    for target in SHARED_TARGETS:
        call_api(port, "PUT", get_target_path(target))


def get_target_path(target):
    return ("/_data_stream/" if target.startswith("ev") else "/") + target


class KeyGroup:
    def __init__(self, name, target, owns_target):
        self.name, self.target, self.owns_target = name, target, owns_target
        self.is_stream = target.startswith("ev")
        self.keys = [f"{name}-{number}" for number in range(3)]
        self.timestamp = BASE_MILLIS + int(time.monotonic() * 1000) + random.choice([0, 0, random.randrange(-10**10, 10**10)])
        self.last_results, self.last_token, self.unknown_count = {}, None, 0


class Clients:
    def __init__(self, name, nodes, record_file, is_sparse):
        self.name, self.nodes, self.record_file, self.is_sparse = name, nodes, record_file, is_sparse
        self.serials, self.lock = itertools.count(1), threading.Lock()
        self.pending_counts = {node["name"]: 0 for node in nodes}
        self.groups, self.refusal_times, self.was_write_answered = [], {}, True

    def send_recorded(self, node, method, path, body=None):
        """Returns the exchange, which the caller passes to add_entry."""
        with self.lock:
            self.pending_counts[node["name"]] += 1
        start = time.monotonic()
        status, response = send_request(node["port"], method, path, body, CLIENT_TIMEOUT_SECONDS)
        end = time.monotonic()
        if status == -1:
            self.refusal_times[node["name"]] = end
        with self.lock:
            self.pending_counts[node["name"]] -= 1
        return {"node": node["name"], "start": start, "end": end, "method": method, "path": path, "body": body, "status": status,
                "response": response}

    def add_entry(self, kind, group, exchange, **fields):
        entry = {"number": next(self.serials), "kind": kind, "group": group.name, "target": group.target, "keys": group.keys,
                 **exchange, **fields}
        with self.lock:
            self.record_file.write(json.dumps(entry) + "\n")
        return entry

    def select_node(self):
        """Limits the requests per node, so that a paused node does not block every thread."""
        return random.choice([node for node in self.nodes if self.pending_counts[node["name"]] <= THREAD_COUNT / len(self.nodes)
                              and self.refusal_times.get(node["name"], 0) < time.monotonic() - 0.2] or self.nodes)

    def select_group(self):
        """Keeps the groups during an outage, so that writes on both sides of it contend, until the newest takes no more writes."""
        may_create = self.was_write_answered or self.groups[-1].unknown_count >= MAX_UNKNOWN_COUNT
        if not self.groups or may_create and random.random() < (0.04 if self.is_sparse else 0.02):
            name = f"{self.name}g{next(self.serials)}"
            suffix = random.choice(["", "", "", f"-rare{random.randrange(6)}", f"-{name}" if random.random() < 0.3 else ""])
            self.groups.append(KeyGroup(name, random.choice(SHARED_TARGETS) + suffix, name in suffix))
        return random.choice(self.groups[-random.choice([10, 50, 50] if self.is_sparse else [1, 1, 1, 3, 30, 1000]):])

    def create_operation(self, group):
        key, serial = random.choice(group.keys), next(self.serials)
        last_result, last_serial = group.last_results.get(key, (None, None))
        actions = ["create", "create", "delete", "update", "noop"] + ([] if group.is_stream else ["index", "upsert"])
        action = "create" if group.is_stream and not last_result else random.choice(actions)
        operation = {"action": action, "metadata": {"_id": key}, "values": {"serial": serial, random.choice("ab"): serial}}
        if group.is_stream and action == "create":
            operation["values"] = {"serial": 0}
        elif group.is_stream:
            operation["metadata"]["_index"] = last_result["_index"]
        # A re-created index repeats sequence numbers, so a condition would not identify a version there.
        if action in ("index", "update", "delete") and last_serial and not group.owns_target and random.random() < 0.5:
            operation["metadata"].update(if_seq_no=last_result["_seq_no"], if_primary_term=last_result["_primary_term"])
            operation["expected_serial"] = last_serial
        return operation

    def send_write(self, group):
        operations, lines = [self.create_operation(group) for _ in range(random.choice([1, 1, 2, 4]))], []
        for operation in operations:
            action, metadata = operation["action"], operation["metadata"]
            source = {"@timestamp": group.timestamp, "group": group.name, "key": metadata["_id"]}
            if action != "noop":
                source.update(operation["values"])
                if operation["values"]["serial"] and random.random() < 0.05:
                    source[f"dynamic{int(time.monotonic() / 3)}"] = 1
            if action in ("update", "upsert", "noop"):
                lines += [{"update": metadata}, {"doc": source, "doc_as_upsert": action == "upsert"}]
            else:
                lines += [{action: metadata}] + ([] if action == "delete" else [source])
        has_refresh = random.random() < 0.04
        path = f"/{group.target}/_bulk?timeout={random.choice(['200ms', '1s', '4s', '12s'])}&refresh={str(has_refresh).lower()}"
        exchange = self.send_recorded(self.select_node(), "POST", path, "".join(json.dumps(line) + "\n" for line in lines))
        entry = self.add_entry("write", group, exchange, operations=operations, has_refresh=has_refresh)
        results = [next(iter(item.values())) for item in entry["response"].get("items", [])]
        group.unknown_count += any(status == 0 or status >= 500 for status in [entry["status"], *(item["status"] for item in results)])
        for operation, result in zip(operations, results):
            if result.get("result") in ("created", "updated"):
                group.last_results[result["_id"]] = (result, operation["values"]["serial"])
        self.was_write_answered = bool(results)
        if results:
            group.last_token = (entry["response"]["_checkpoint"], entry["number"])

    def delete_by_query(self, group):
        key = random.choice(group.keys)
        exchange = self.send_recorded(self.select_node(), "POST", f"/{group.target}/_delete_by_query?timeout=3s",
                                      {"query": {"term": {"key": key}}})
        group.unknown_count += exchange["status"] == 0 or exchange["status"] >= 500
        self.add_entry("delete_by_query", group, exchange, keys=[key])

    def delete_target(self, group):
        exchange = self.send_recorded(self.select_node(), "DELETE", get_target_path(group.target))
        group.unknown_count += exchange["status"] == 0 or exchange["status"] >= 500
        self.add_entry("delete_target", group, exchange)

    def send_read(self, group):
        token, token_entry = group.last_token or (None, None)
        parameters = random.choice(["", "", "preference=_local", "max_staleness=0", "max_staleness=300ms",
                                    f"min_checkpoint={token}&preference=_local" if token else ""])
        fields = {"token_entry": token_entry} if "min_checkpoint" in parameters else {}
        kind = random.choice(["get"] * (0 if group.is_stream else 9) + ["search"] * 8 + ["count", "aggregation"] * 3 + ["scroll"])
        keys = [random.choice(group.keys)] if kind == "count" else group.keys
        filters = [random.choice([{"terms": {"key": keys}}, {"ids": {"values": keys}},
                                  {"term": {"key": keys[0]} if kind == "count" else {"group": group.name}}])]
        if random.random() < 0.3:
            filters.append({"range": {"@timestamp": {"gte": group.timestamp, "lte": group.timestamp}}})
        body, endpoint = {"query": {"bool": {"filter": filters}}}, "_search?timeout=3s&"
        if kind == "get":
            body, endpoint = {"ids": keys}, "_mget?"
        elif kind == "count":
            endpoint = "_count?"
        elif kind == "aggregation":
            body.update(size=0, aggs={"keys": {"terms": {"field": "key"}, "aggs": {
                name: {"max": {"field": name}} for name in ("serial", "a", "b")}}})
        else:
            body["sort"] = random.choice(["_doc", "_score", {"@timestamp": "desc"}, "serial"])
        node = self.select_node()
        if kind == "scroll":
            body["size"], endpoint = 1, "_search?scroll=10s&"
        exchange = self.send_recorded(node, "POST", f"/{group.target}/{endpoint}{parameters}", body)
        if kind == "scroll" and exchange["status"] == 200:
            fields["pages"] = self.read_pages(node["region"], exchange)
        self.add_entry(kind, group, exchange, keys=keys, **fields)

    def read_pages(self, region, page):
        nodes, pages, scroll_id = [node for node in self.nodes if node["region"] == region], [], page["response"]["_scroll_id"]
        while len(pages) < 8 and page["status"] == 200 and page["response"]["hits"]["hits"]:
            page = self.send_recorded(random.choice(nodes), "POST", "/_search/scroll", {"scroll": "10s", "scroll_id": scroll_id})
            scroll_id = page["response"].get("_scroll_id", scroll_id)
            pages.append(page)
        self.send_recorded(random.choice(nodes), "DELETE", "/_search/scroll", {"scroll_id": scroll_id})
        return pages

    def send_requests(self, stop_event):
        while not stop_event.is_set():
            time.sleep(random.uniform(0, 0.02))
            group, choice = self.select_group(), random.random()
            if choice < 0.55 or group.unknown_count >= MAX_UNKNOWN_COUNT:
                self.send_read(group)
            elif choice < 0.57:
                self.delete_by_query(group)
            elif choice < 0.63 and group.owns_target:
                self.delete_target(group)
            else:
                self.send_write(group)

    def read_final_state(self, node):
        for group in self.groups:
            path = f"/{group.target}/_search?max_staleness=2s&preference=_local&ignore_unavailable=true"
            exchange = self.send_recorded(node, "POST", path, {"query": {"term": {"group": group.name}}})
            self.add_entry("search", group, exchange, is_final=True)
