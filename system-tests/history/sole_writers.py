"""Clients that each own one target and repeat every write until it is answered, so that the target's content is always known.

An entry of the record is a `write`, whose `changes` are (id, serial, timestamp serial or None for a delete), or a read.
For each id the highest serial prevails. Times are of the system's monotonic clock.
"""
import itertools
import json
import random
import time

from common import call_api, send_request
from search_model import BASIC_PROPERTIES, EXTENDED_PROPERTIES, WORDS, SearchGenerator, create_source

MAX_DOCUMENT_COUNT, LARGE_BULK_COUNT = 14_000, 4_500
WRITE_DEADLINE_SECONDS = 180


class SoleWriter:
    is_versioned = False

    def __init__(self, name, nodes, record_file, is_extended):
        self.name, self.target, self.nodes, self.record_file = name, name, nodes, record_file
        self.properties = {**BASIC_PROPERTIES, **(EXTENDED_PROPERTIES if is_extended else {})}
        self.generator, self.serials, self.max_serial = SearchGenerator(is_extended), itertools.count(1), 1
        self.node, self.repeated_searches, self.document_count = nodes[0], [], 0
        self.token, self.token_serials, self.write_count = None, [], 0

    def create_index_body(self):
        settings = {"number_of_shards": random.choice([1, 1, 2]), "index.compaction.seal_delay": random.choice(["3s", "20s"]),
                    "index.compaction.erasure_delay": random.choice(["10s", "1h"]),
                    "index.retention_lease.period": random.choice(["10s", "12h"]),
                    "number_of_search_replicas": int(sum(node["region"] == "home" for node in self.nodes) > 3)}
        if random.random() < 0.4:
            settings["index.sort.field"] = "shipment"
        return {"settings": settings, "mappings": {"properties": self.properties}}

    def add_entry(self, **entry):
        self.record_file.write(json.dumps(entry) + "\n")
        self.write_count += entry["kind"] == "write"

    def format_source(self, serial, timestamp_serial):
        return {name: value for name, value in create_source(serial, timestamp_serial).items() if name in self.properties}

    def select_bulk_size(self):
        count = LARGE_BULK_COUNT if self.document_count < MAX_DOCUMENT_COUNT - LARGE_BULK_COUNT and random.random() < 0.02 else 5
        self.document_count += count
        return count

    def send_bulk(self, items, changes):
        """Returns the final result of each item, and whether each was sent once. Items are lists of bulk lines."""
        results, is_sent_once, attempts, start = [None] * len(items), [True] * len(items), [], time.monotonic()
        while pending := [index for index, result in enumerate(results) if result is None]:
            if time.monotonic() - start > WRITE_DEADLINE_SECONDS:
                raise RuntimeError(f"{self.name}: no answer to a write in {WRITE_DEADLINE_SECONDS} s: {attempts[-3:]}")
            if attempts or random.random() < 0.3:
                time.sleep(0.05)
                self.node = random.choice(self.nodes)
            body = "".join(json.dumps(line) + "\n" for index in pending for line in items[index])
            timeout = 1 + len(pending) // 200
            status, response = send_request(self.node["port"], "POST", f"/{self.target}/_bulk?timeout={timeout}s", body, timeout + 1)
            answers = [next(iter(item.values())) for item in response.get("items", [])] or [{"status": status}] * len(pending)
            attempts.append([self.node["name"], time.monotonic(), sorted({answer["status"] for answer in answers}), answers[:5]])
            for index, answer in zip(pending, answers):
                if answer["status"] in (-1, 0, 429, 503):
                    is_sent_once[index] &= answer["status"] in (-1, 429)
                else:
                    results[index] = answer
            self.token = response.get("_checkpoint")
            self.token_serials = [changes[index][1] for index, answer in zip(pending, answers) if "result" in answer][:5]
        errors = [result for result in results if "result" not in result and result["status"] != 409]
        self.add_entry(kind="write", start=start, end=time.monotonic(), changes=changes, attempts=attempts, errors=errors[:3])
        self.max_serial = max(self.max_serial, *(change[1] for change in changes))
        return results, is_sent_once

    def restrict_search(self, body):
        """Returns the search without the documents whose presence is unknown."""
        return body

    def send_read(self, kind, node, parameters, body, timeout=1.5):
        start, body = time.monotonic(), self.restrict_search(body)
        status, response = send_request(node["port"], "POST", f"/{self.target}/_search?{parameters}", body, timeout)
        self.add_entry(kind=kind, node=node["name"], start=start, end=time.monotonic(), parameters=parameters, body=body, status=status,
                       response=response)
        return response if status == 200 else None

    def send_searches(self):
        """Repeats earlier searches, so that the nodes' caches answer them. Stops at the first failure, so that writes continue."""
        if self.token and self.token_serials and random.random() < 0.3:
            self.send_read("token", random.choice(self.nodes), f"min_checkpoint={self.token}&preference=_local",
                           {"query": {"terms": {"serial": self.token_serials}}, "_source": ["serial"]})
        self.repeated_searches = self.repeated_searches[-5:]
        if len(self.repeated_searches) < 5 or random.random() < 0.03:
            self.repeated_searches.append(self.generator.create_search(self.max_serial))
        ranking = {"query": {"match": {"note": " ".join(random.sample(WORDS, 2))}}, "_source": False}
        searches = ([("ranking", {**ranking, "track_total_hits": is_tracked}) for is_tracked in (True, False)] if random.random() < 0.15 else
                    [("search", random.choice(self.repeated_searches)), ("search", self.generator.create_search(self.max_serial))])
        for kind, body in searches:
            parameters = random.choice(["max_staleness=0"] * 3 + [""]) + random.choice(["", "&preference=_local", "&preference=_primary"])
            if not self.send_read(kind, random.choice(self.nodes), parameters, body):
                return

    def read_all_documents(self, node):
        """Records the id and serial of every document that the node's copies hold. Returns the hits, or None after a failure."""
        hits, start = [], time.monotonic()
        while True:
            body = self.restrict_search({"size": 10_000, "sort": ["serial"], "_source": False,
                                         "query": {"range": {"serial": {"gte": hits[-1]["sort"][0] + 1 if hits else 0}}}})
            status, response = send_request(node["port"], "POST", f"/{self.target}/_search?max_staleness=0&preference=_local", body)
            if status != 200:
                return None
            hits += response["hits"]["hits"]
            if len(response["hits"]["hits"]) < body["size"]:
                self.add_entry(kind="all", node=node["name"], start=start, end=time.monotonic(), status=status,
                               documents=[(hit["_id"], hit["sort"][0]) for hit in hits])
                return hits

    def send_maintenance(self, target, endpoint):
        send_request(self.node["port"], "POST", f"/{target}/{endpoint}", timeout=1)

    def handle_restore(self):
        """Called after the target has been replaced by its restored copy."""


class StreamWriter(SoleWriter):
    """Replays events with even serials, and updates or deletes the others once. It changes none that a delayed retry could revive."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.replayable_serials, self.indices_by_serial = [], {}

    def create_target(self, port):
        call_api(port, "PUT", f"/_index_template/{self.name}", {
            "index_patterns": [self.name], "data_stream": {}, "template": self.create_index_body()})
        call_api(port, "PUT", f"/_data_stream/{self.name}")

    def create_events(self, serials):
        return self.send_bulk([[{"create": {"_id": f"e{serial}"}}, self.format_source(serial, serial)] for serial in serials],
                              [(f"e{serial}", serial, serial) for serial in serials])

    def change_events(self):
        items, changes = [], []
        for serial in random.sample(list(self.indices_by_serial), min(2, len(self.indices_by_serial))):
            metadata, new_serial = {"_id": f"e{serial}", "_index": self.indices_by_serial.pop(serial)}, next(self.serials)
            is_delete = random.random() < 0.5
            items.append([{"delete": metadata}] if is_delete else [{"update": metadata}, {"doc": self.format_source(new_serial, serial)}])
            changes.append((f"e{serial}", new_serial, None if is_delete else serial))
        self.send_bulk(items, changes)

    def send_write(self):
        choice = random.random()
        if choice < 0.15 and self.indices_by_serial:
            self.change_events()
        elif choice < 0.25 and self.replayable_serials:
            self.create_events(sorted({random.choice(self.replayable_serials[-count:]) for count in (5, 50, 10**6)}))
        else:
            serials = list(itertools.islice(self.serials, self.select_bulk_size()))
            for serial, result, is_sent_once in zip(serials, *self.create_events(serials)):
                if serial % 2 == 0:
                    self.replayable_serials.append(serial)
                elif is_sent_once and (len(serials) < LARGE_BULK_COUNT or serial % 49 == 0):
                    self.indices_by_serial[serial] = result["_index"]
        if random.random() < 0.1:
            self.send_maintenance(self.name, random.choice(["_rollover", "_rollover", "_flush"]))

    def handle_restore(self):
        hits = self.read_all_documents(self.nodes[0]) or []
        self.indices_by_serial = {hit["sort"][0]: hit["_index"] for hit in hits if hit["sort"][0] in self.indices_by_serial}


class UnsearchedWriter(StreamWriter):
    """Sends large bulks without ids and rarely searches, so that backups flush without columns. It repeats no write."""
    BULK_COUNT, BULK_INTERVAL_SECONDS, SEARCH_PROBABILITY = 2_200, 10, 0.3

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.unknown_ranges, self.next_bulk_time, self.is_search_due = [], 0, False

    def restrict_search(self, body):
        return {**body, "query": {"bool": {"filter": [body["query"]], "must_not": list(self.unknown_ranges)}}} if self.unknown_ranges else body

    def send_write(self):
        start, self.node = time.monotonic(), random.choice(self.nodes)
        if start < self.next_bulk_time:
            return
        serials = list(itertools.islice(self.serials, self.BULK_COUNT))
        body = "".join('{"create":{}}\n' + json.dumps(self.format_source(serial, serial)) + "\n" for serial in serials)
        status, response = send_request(self.node["port"], "POST", f"/{self.target}/_bulk?timeout=5s", body, 10)
        results = [item["create"] for item in response.get("items", [])] or [{"status": status}]
        if any(result["status"] in (0, 503) for result in results):
            self.unknown_ranges.append({"range": {"serial": {"gte": serials[0], "lte": serials[-1]}}})
            results = []
        changes = [(result["_id"], serial, serial) for serial, result in zip(serials, results) if result["status"] == 201]
        self.next_bulk_time, self.max_serial = start + (self.BULK_INTERVAL_SECONDS if changes else 2), serials[-1]
        if changes:
            self.add_entry(kind="write", start=start, end=time.monotonic(), changes=changes, attempts=[self.node["name"]], errors=[])
            self.send_maintenance(self.name, "_flush")
            self.is_search_due = random.random() < self.SEARCH_PROBABILITY

    def send_searches(self):
        if self.is_search_due and time.monotonic() > self.next_bulk_time - 1:
            for node in self.nodes:
                self.send_read("search", node, "max_staleness=0&preference=_local", self.generator.create_search(self.max_serial))
            self.is_search_due = False
            self.send_maintenance(self.name, "_rollover")


class VersionedWriter(SoleWriter):
    """Writes a change log with external versions through an alias, and redelivers earlier records as a queue does."""
    is_versioned = True

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.target, self.changes = f"alias-{self.name}", []

    def create_target(self, port):
        call_api(port, "PUT", f"/{self.name}", {**self.create_index_body(), "aliases": {self.target: {"is_write_index": True}}})

    def send_write(self):
        is_redelivery = self.changes and random.random() < 0.35
        if is_redelivery:
            changes = [random.choice(self.changes[-count:]) for count in (5, 20, 100, 300, 10**6)]
        else:
            count = self.select_bulk_size()
            keys = random.sample(range(random.choice([12, 12, 200, 6000]) if count < LARGE_BULK_COUNT else 6000), count)
            changes = [(f"k{key}", serial, None if random.random() < 0.25 else serial) for key, serial in zip(keys, self.serials)]
            self.changes += changes
        items = []
        for key, serial, timestamp_serial in changes:
            metadata = {"_id": key, "version": serial, "version_type": random.choice(["external", "external_gte"]), "require_alias": True}
            items.append([{"index": metadata}, self.format_source(serial, serial)] if timestamp_serial else [{"delete": metadata}])
        self.send_bulk(items, changes)
        if is_redelivery:
            self.token = None
        if random.random() < 0.05:
            self.send_maintenance(self.name, random.choice(["_flush", "_forcemerge"]))
