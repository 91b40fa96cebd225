"""Clients of history_check.py. Each request and its response become one entry of the history.

An entry has: number, kind, node, start, end (monotonic seconds), method, path, body, status (0: timeout or reset,
-1: connection refused), response, and the fields that its kind passes to History.send_recorded.
Every written value is a serial that is unique in the run.
"""
import collections
import itertools
import json
import random
import threading
import time
import traceback

from common import call_api, send_request

BASE_MILLIS = 1799020800000
FIELDS = ("a", "b")
WRITE_TIMEOUT = "timeout=8s"
CLIENT_TIMEOUT_SECONDS = 14
NEW_TARGET_INTERVAL_SECONDS = 25
SERIALS_PER_BLOCK = 200
LARGE_BULK_EVENTS = 800
MAINTENANCE_SETTINGS = {"index.compaction.seal_delay": "3s", "index.compaction.erasure_delay": "8s",
                        "index.retention_lease.period": "8s"}


class History:
    def __init__(self, path):
        self.entries = []
        self.file = open(path, "w")  # noqa: SIM115 - it stays open until the process ends.
        self.lock = threading.Lock()
        self.start_time = time.monotonic()

    def get_time(self):
        return time.monotonic() - self.start_time

    def add_entry(self, **entry):
        with self.lock:
            entry["number"] = len(self.entries)
            self.entries.append(entry)
            self.file.write(json.dumps(entry) + "\n")
            self.file.flush()
        return entry

    def send_recorded(self, kind, node, method, path, body=None, timeout=CLIENT_TIMEOUT_SECONDS, **fields):
        start = self.get_time()
        status, response = send_request(node["port"], method, path, body, timeout)
        return self.add_entry(kind=kind, node=node["name"], start=start, end=self.get_time(), method=method, path=path,
                              body=body, status=status, response=response, **fields)


def create_targets(port, has_maintenance, node_count):
    properties = {"@timestamp": {"type": "date"}, "block": {"type": "keyword"},
                  **{name: {"type": "long"} for name in ("serial", *FIELDS)}}
    settings = {**MAINTENANCE_SETTINGS, "number_of_search_replicas": int(node_count > 3)} if has_maintenance else {}
    for name, pattern, priority, shard_count in (("ev", "ev-*", 1, 1), ("ev-wide", "ev-wide", 2, 2),
                                                 ("doc", "doc-*", 1, 1), ("doc-wide", "doc-wide", 2, 2)):
        call_api(port, "PUT", f"/_index_template/{name}", {
            "index_patterns": [pattern], "priority": priority, **({"data_stream": {}} if name.startswith("ev") else {}),
            "template": {"settings": {"number_of_shards": shard_count, **settings}, "mappings": {"properties": properties}}})
    for path in ("/_data_stream/ev-main", "/_data_stream/ev-wide", "/doc-main", "/doc-wide", "/doc-conditional"):
        call_api(port, "PUT", path)


class Load:
    """Runs one thread per action and region, so that a stalled region does not stop the load on the others."""

    def __init__(self, history, nodes, seed, has_maintenance, has_large_bulks):
        self.history, self.nodes = history, nodes
        self.serials = itertools.count(1)
        self.last_serial = 0
        self.replayable_events, self.deletable_events, self.token_writes = [], [], []
        self.bulk_numbers = []
        self.errors = []
        self.is_stopped = threading.Event()
        intervals = [(self.write_events, 0.12), (self.replay_events, 0.3), (self.delete_event, 0.8),
                     (self.write_document, 0.08), (self.write_conditionally, 0.4), (self.write_with_refresh, 0.4),
                     (self.get_document, 0.1), (self.search_with_bound, 0.2), (self.search_without_bound, 0.2),
                     (self.read_with_token, 0.15), (self.read_with_token, 0.15), (self.search_after_lag, 1),
                     (self.roll_over, 9), (self.read_generations, 1), (self.search_block, 0.3)]
        if has_large_bulks:
            intervals += [(self.write_large_bulk, 0.25), (self.count_large_bulks, 2), (self.maintain_large_bulks, 12)]
        if has_maintenance:
            intervals += [(self.flush_target, 2), (self.compact_target, 6)]
        self.threads = [
            threading.Thread(target=self.repeat_action, daemon=True,
                             args=(action, interval, region, random.Random(f"{seed}/{region}/{position}")))
            for region in sorted({node["region"] for node in nodes}) for position, (action, interval) in enumerate(intervals)]
        for thread in self.threads:
            thread.start()

    def stop_clients(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()
        if self.errors:
            raise RuntimeError("a client failed: " + self.errors[0])

    def repeat_action(self, action, interval, region, generator):
        nodes = [node for node in self.nodes if node["region"] == region]
        try:
            while not self.is_stopped.wait(generator.uniform(0, 2 * interval)):
                action(generator, generator.choice(nodes))
        except Exception:  # noqa: BLE001 - stop_clients reports it.
            self.errors.append(traceback.format_exc())

    def draw_serial(self):
        serial = self.last_serial = next(self.serials)
        return serial

    def select_target(self, generator, prefix):
        """The numbered targets are created by their first write, so two leaders can each create one."""
        period = int(self.history.get_time() / NEW_TARGET_INTERVAL_SECONDS)
        return f"{prefix}-" + generator.choice(["main", "wide", str(period), str(max(0, period - 1))])

    def select_key(self, generator):
        """Keys fall out of use, so that later writes do not hide a wrong merge."""
        return f"k{max(0, int(self.history.get_time() / 2) - generator.randrange(25))}"

    def send_events(self, node, stream, events, parameters=""):
        body = "".join(json.dumps({"create": {"_id": f"e{serial}"} if has_id else {}}) + "\n"
                       + json.dumps({"@timestamp": BASE_MILLIS + serial, "serial": serial,
                                     "block": f"b{serial // SERIALS_PER_BLOCK}"}) + "\n" for serial, has_id in events)
        return self.keep_token(self.history.send_recorded(
            "create", node, "POST", f"/{stream}/_bulk?{WRITE_TIMEOUT}{parameters}", body, target=stream, events=events))

    def keep_token(self, entry):
        if "_checkpoint" in entry["response"]:
            self.token_writes.append(entry)
        return entry

    def write_events(self, generator, node, parameters=""):
        stream = self.select_target(generator, "ev")
        events = [(self.draw_serial(), generator.random() < 0.6) for _ in range(generator.randint(1, 4))]
        entry = self.send_events(node, stream, events, parameters)
        for serial, has_id in events if entry["status"] != -1 else ():
            # A replay revives a deleted event (X16), so no event is in both lists.
            (self.replayable_events if has_id and serial % 4 else self.deletable_events).append((stream, serial))
        return entry

    def replay_events(self, generator, node):
        candidates = self.replayable_events[-generator.choice([10, 300, 300, 100_000]):]
        if candidates:
            stream = generator.choice(candidates)[0]
            serials = [serial for name, serial in candidates if name == stream]
            first = generator.randrange(len(serials))
            self.send_events(node, stream, [(serial, True) for serial in serials[first:first + 5]])

    def write_large_bulk(self, generator, node):
        """The events follow from the bulk's number. Those of an even number have ids, and are replayed."""
        number = generator.choice(self.bulk_numbers[-generator.choice([5, 100, 100_000]):] or [1])
        if number % 2 or generator.random() < 0.6:
            number = self.draw_serial()
            self.bulk_numbers.append(number)
        values = random.Random(number)
        body = "".join(json.dumps({"create": {} if number % 2 else {"_id": f"{number}-{position}"}}) + "\n" + json.dumps({
            "@timestamp": BASE_MILLIS + 100 * number + position % 50, "serial": number, "a": position,
            "device": f"device-{(device := values.randrange(200))}", "depot": f"depot-{device % 17}", "b": device * 1000 + position,
            "note": values.randbytes(values.choice([0, 0, 60])).hex()}) + "\n" for position in range(LARGE_BULK_EVENTS))
        start = self.history.get_time()
        status, response = send_request(node["port"], "POST", f"/ev-bulk/_bulk?{WRITE_TIMEOUT}", body, CLIENT_TIMEOUT_SECONDS)
        statuses = [item["create"]["status"] for item in response.get("items", [])] or [status] * LARGE_BULK_EVENTS
        self.history.add_entry(kind="large_bulk", node=node["name"], start=start, end=self.history.get_time(), status=status,
                               response={}, serial=number, status_counts=sorted(collections.Counter(statuses).items()))

    def count_large_bulks(self, generator, node, **fields):
        body = {"size": 0, "aggs": {"bulks": {"terms": {"field": "serial", "size": 10_000}}}}
        self.history.send_recorded("bulk_counts", node, "POST", "/ev-bulk/_search?max_staleness=1s&preference=_local", body,
                                   bulk_size=LARGE_BULK_EVENTS, **fields)

    def maintain_large_bulks(self, generator, node):
        self.history.send_recorded("operator", node, "POST", "/ev-bulk/" + generator.choice(["_rollover", "_rollover", "_flush"]))

    def delete_event(self, generator, node):
        if self.deletable_events:
            stream, serial = generator.choice(self.deletable_events[-200:])
            for _ in range(generator.randint(1, 2)):
                self.keep_token(self.history.send_recorded("delete_by_query", node, "POST", f"/{stream}/_delete_by_query",
                                                           {"query": {"term": {"serial": serial}}}, target=stream, serial=serial))

    def send_document(self, node, index, key, method, endpoint, body, values, parameters="", **fields):
        return self.keep_token(self.history.send_recorded(
            "write", node, method, f"/{index}/{endpoint}/{key}?{WRITE_TIMEOUT}{parameters}", body,
            target=index, key=key, values=values, **fields))

    def write_document(self, generator, node, parameters=""):
        index, key, serial = self.select_target(generator, "doc"), self.select_key(generator), self.draw_serial()
        action = generator.choice(["index", "index", "update", "update", "upsert", "delete"])
        if action == "index":
            values = dict.fromkeys(FIELDS, serial)
            return self.send_document(node, index, key, "PUT", "_doc", values, values, parameters)
        if action == "delete":
            return self.send_document(node, index, key, "DELETE", "_doc", None, dict.fromkeys(FIELDS), parameters)
        values = {generator.choice(FIELDS): serial}
        return self.send_document(node, index, key, "POST", "_update", {"doc": values, "doc_as_upsert": action == "upsert"},
                                  values, parameters)

    def write_conditionally(self, generator, node):
        key = f"c{generator.randrange(3)}"
        read = self.send_get(node, "doc-conditional", key)
        values = dict.fromkeys(FIELDS, self.draw_serial())
        if read["status"] == 200:
            condition = [read["response"]["_seq_no"], read["response"]["_primary_term"]]
            self.send_document(node, "doc-conditional", key, "PUT", "_doc", values, values,
                               "&if_seq_no={}&if_primary_term={}".format(*condition), condition=condition)
        elif read["status"] == 404:
            self.send_document(node, "doc-conditional", key, "PUT", "_create", values, values, condition=[])

    def send_get(self, node, index, key, parameters="", **fields):
        return self.history.send_recorded("get", node, "GET", f"/{index}/_doc/{key}?{parameters}", target=index, key=key, **fields)

    def send_search(self, node, target, parameters="", serial_range=None, **fields):
        body = {"size": 10_000, "_source": ["serial", *FIELDS]}
        if target.startswith("ev"):
            fields["range"] = low, high = serial_range or (self.last_serial - 1500, self.last_serial + 100)
            body["query"] = {"range": {"serial": {"gte": low, "lte": high}}}
        return self.history.send_recorded("search", node, "POST", f"/{target}/_search?{parameters}", body, target=target, **fields)

    def search_for_write(self, node, write, parameters="", **fields):
        serials = [serial for serial, _ in write.get("events", [])] or [write.get("serial", 0)]
        self.send_search(node, write["target"], parameters, (min(serials), max(serials)), **fields)

    def write_with_refresh(self, generator, node):
        write = generator.choice([self.write_events, self.write_document])(generator, node, "&refresh=true")
        if "_checkpoint" in write["response"]:
            peer = generator.choice([other for other in self.nodes if other["region"] == node["region"]])
            self.search_for_write(peer, write, refreshed_write=write["number"])

    def get_document(self, generator, node):
        index, key = self.select_target(generator, "doc"), self.select_key(generator)
        if generator.random() < 0.2:
            self.send_get(node, index, key, "max_staleness=1s", max_staleness=1)
        else:
            self.send_get(node, index, key, is_realtime=True)

    def search_with_bound(self, generator, node):
        seconds, allows_incomplete = generator.choice([0, 1, 5]), generator.random() < 0.3
        self.send_search(node, self.select_target(generator, generator.choice(["ev", "doc"])),
                         f"max_staleness={seconds}s&allow_incomplete={str(allows_incomplete).lower()}",
                         max_staleness=seconds, allows_incomplete=allows_incomplete)

    def search_block(self, generator, node):
        """A term query on a keyword uses the term directory of the idle generations."""
        block = generator.randint(0, self.last_serial // SERIALS_PER_BLOCK)
        stream = generator.choice(["ev-main", "ev-wide"])
        body = {"size": 10_000, "_source": ["serial"], "query": {"term": {"block": f"b{block}"}}}
        self.history.send_recorded("search", node, "POST", f"/{stream}/_search", body, target=stream,
                                   range=(block * SERIALS_PER_BLOCK, (block + 1) * SERIALS_PER_BLOCK - 1))

    def flush_target(self, generator, node):
        target = self.select_target(generator, generator.choice(["ev", "doc"]))
        self.history.send_recorded("flush", node, "POST", f"/{target}/_flush")

    def compact_target(self, generator, node):
        target = self.select_target(generator, generator.choice(["ev", "doc", "doc"]))
        self.history.send_recorded("forcemerge", node, "POST", f"/{target}/_forcemerge")

    def search_without_bound(self, generator, node):
        self.send_search(node, self.select_target(generator, generator.choice(["ev", "doc"])), "ignore_unavailable=true")

    def read_with_token(self, generator, node):
        if self.token_writes:
            write = generator.choice(self.token_writes[-generator.choice([3, 100, 1000, 100_000]):])
            parameters = "min_checkpoint=" + write["response"]["_checkpoint"]
            if write["kind"] == "write" and generator.random() < 0.5:
                self.send_get(node, write["target"], write["key"], parameters, token_write=write["number"])
            else:
                self.search_for_write(node, write, parameters, token_write=write["number"])

    def search_after_lag(self, generator, node):
        statistics = self.history.send_recorded("lag", node, "GET", "/_ccr/stats?filter_path=lag_millis,indices.index")
        if statistics["response"].get("indices") and statistics["response"].get("lag_millis") is not None:
            self.send_search(node, self.select_target(generator, "ev"), "preference=_primary&ignore_unavailable=true",
                             lag_entry=statistics["number"])

    def roll_over(self, generator, node):
        stream = self.select_target(generator, "ev")
        for _ in range(generator.choice([1, 1, 1, 4])):
            self.history.send_recorded("rollover", node, "POST", f"/{stream}/_rollover", target=stream)

    def read_generations(self, generator, node):
        self.history.send_recorded("generations", node, "GET", GENERATIONS_PATH)


GENERATIONS_PATH = "/_data_stream/ev-*?filter_path=data_streams.name,data_streams.indices.index_name"
