"""Clients that write each document once, perhaps with retries, and read the documents of one period of `BUCKET_SECONDS`."""
from __future__ import annotations

import collections
import random
import time
from typing import Any

from clients import BASE_MILLIS, RAW_NUMBER, Recorder, put_template
from common import call_api
from record import BUCKET_SECONDS, RETENTION_SECONDS, Entry, is_acknowledged

# The workload of each target. `current` is an alias, and the clients of workloads/catalog.py delete the `recreated` indices.
SET_TARGETS = {"events": "events", "expiring": "events", "current": "alias", "sequence": "sequence", "dynamic": "dynamic",
               "tmp-0": "recreated", "tmp-1": "recreated"}
ALIAS_MEMBERS = ("member-0", "member-1", "member-2")


class SetWorkload:
    def __init__(self, recorder: Recorder, settings: Entry) -> None:
        self.recorder, self.settings, self.dynamic_field = recorder, settings, "field0"
        self.events: list[Entry] = []
        self.buckets: dict[str, list[int]] = collections.defaultdict(list)
        self.last_writes: dict[tuple[str, int], Entry] = {}
        self.sequence_item: Entry | None = None

    def put_event_template(self, port: int) -> None:
        put_template(port, ["events"], 2, self.settings, is_stream=True)

    def create_targets(self, port: int) -> None:
        call_api(port, "PUT", "/_ilm/policy/short", {"policy": {"phases": {
            "hot": {"actions": {"rollover": {"max_age": "8s"}}}, "delete": {"min_age": f"{RETENTION_SECONDS}s", "actions": {"delete": {}}}}}})
        put_template(port, ["sequence", "member-*", "tmp-0"], 1, self.settings)
        put_template(port, ["dynamic", "tmp-1"], 2, self.settings)
        self.put_event_template(port)
        put_template(port, ["expiring"], 1, {**self.settings, "index.lifecycle.name": "short"}, is_stream=True)
        for path in (*ALIAS_MEMBERS, "sequence", "dynamic", "_data_stream/events", "_data_stream/expiring"):
            call_api(port, "PUT", f"/{path}")
        call_api(port, "PUT", f"/{ALIAS_MEMBERS[0]}/_alias/current")

    def create_item(self, target: str, has_id: bool = True) -> Entry:
        serial, bucket = next(self.recorder.serials), int(time.monotonic() / BUCKET_SECONDS)
        if bucket not in self.buckets[target]:
            self.buckets[target].append(bucket)
        source = {"@timestamp": BASE_MILLIS + serial * 100, "serial": serial, "bucket": bucket, "raw": "RAW"}
        return {"action": "create", "source": source, **({"id": f"s{serial}"} if has_id else {})}

    def write_items(self, target: str, items: list[Entry], **options: Any) -> Entry:
        with self.recorder.begin_write():
            entry = self.recorder.send_bulk(SET_TARGETS[target], target, items, **options)
        for item, result in zip(items, entry["results"]):
            if is_acknowledged(result):
                self.last_writes[target, item["source"]["bucket"]] = entry
        return entry

    def create_events(self, count: int) -> list[Entry]:
        """Returns `count` new events, and up to as many replays of earlier ones."""
        items = [self.create_item("events", random.random() < 0.7) for _ in range(count)]
        candidates = self.events[-random.choice([10, 100, 10000]) * count:]
        self.events += [item for item in items if "id" in item]
        return items + random.sample(candidates, min(len(candidates), random.randint(0, count)))

    def write_events(self) -> None:
        if random.random() < 0.3:
            self.write_items("expiring", [self.create_item("expiring", random.random() < 0.5)])
        else:
            self.write_items("events", self.create_events(random.choice([1, 3])))

    def write_sequence(self) -> None:
        """Sends one create until it is stored, so the history of the only shard has no gap."""
        self.sequence_item = self.sequence_item or self.create_item("sequence")
        if self.write_items("sequence", [self.sequence_item])["results"][0]["status"] in (201, 409):
            self.sequence_item = None

    def write_documents(self) -> None:
        target = random.choice(["current", "current", "tmp-0", "tmp-1", "tmp-0", "tmp-1", "dynamic"])
        items = [self.create_item(target, random.random() < 0.5) for _ in range(random.choice([1, 3]))]
        for item in items if target == "dynamic" else ():
            item["source"]["values"], item["may_be_refused"] = {self.dynamic_field: 1}, True
        options: Entry = {}
        if target == "dynamic" and self.recorder.isolated_region and random.random() < 0.5:
            # A leader that is cut off maps the new field as a text, and its successor as a number.
            options["node"] = self.recorder.select_node(self.recorder.isolated_region)
            for item in items:
                item["source"]["values"] = {self.dynamic_field: "text"}
        elif target == "current" and self.recorder.feature_level >= 4 and random.random() < 0.5:
            options["parameters"] = "timeout=3s&require_alias=true"
        self.write_items(target, items, **options)

    def send_read(self) -> None:
        target, node = random.choice(list(SET_TARGETS)), self.recorder.select_node()
        if self.buckets[target]:
            bucket = random.choice(self.buckets[target][-random.choice([1, 1, 2, 5, 100]):])
            fields = self.recorder.select_freshness(node, self.last_writes.get((target, bucket)))
            fields["has_value_query"] = target == "dynamic" and random.random() < 0.3
            self.read_bucket(target, bucket, node, random.choice(["search"] * 5 + ["aggregation"] * 2 + ["scroll"]), fields)

    def read_bucket(self, target: str, bucket: int, node: str, method: str, fields: Entry) -> None:
        body: Entry = {"query": {"term": {"bucket": bucket}}, "size": 5000, "track_total_hits": True}
        if fields.get("has_value_query"):
            body["query"] = {"bool": {"filter": [body["query"], {"exists": {"field": "values"}}]}}
        if method == "aggregation":
            body.update(size=0, aggs={"serials": {"terms": {"field": "serial", "size": 5000}}})
        elif method == "scroll":
            body.update(size=random.choice([7, 20]), sort=random.choice([
                "_doc", {"serial": {"unmapped_type": "long"}}, {"bucket": {"unmapped_type": "long"}}, {"@timestamp": "asc"}]))
        response, hits = self.recorder.search_documents(node, target, body, fields, method == "scroll")
        serials = [hit["_source"]["serial"] for hit in hits] + [
            item["key"] for item in response.get("aggregations", {}).get("serials", {}).get("buckets", []) for _ in range(item["doc_count"])]
        self.recorder.add_entry("read", workload=SET_TARGETS[target], target=target, bucket=bucket, method=method, serials=serials,
                                changed_sources=[hit["_id"] for hit in hits if hit["_source"]["raw"] != RAW_NUMBER], **fields)
