"""Clients that contend for a few ids of indices and streams. Every write but an event's create stores a unique serial."""
from __future__ import annotations

import collections
import random
import time

from clients import BASE_MILLIS, SHARED_TARGETS, Recorder, extract_read_metadata, get_target_path
from record import NO_INDEX, Entry, is_acknowledged, is_unknown

# These bound the search for an order.
MAX_UNKNOWN_WRITES, MAX_GROUP_WRITES = 4, 60
FIRST_VERSIONS = (0, 0, 0, 2 ** 31 - 2, 2 ** 53, 9 * 10 ** 18)
VALUE_FIELDS = ("serial", "a", "b")


class KeyGroup:
    """Three ids of one target. `style` says whether their writes have external versions: never, always or sometimes."""

    def __init__(self, name: str, has_versions: bool) -> None:
        suffix = random.choice(["", "", "", f"-rare{random.randrange(4)}", f"-{name}" if random.random() < 0.3 else ""])
        self.name, self.target, self.owns_target = name, random.choice(SHARED_TARGETS + SHARED_TARGETS[:2]) + suffix, name in suffix
        self.is_stream = self.target.startswith("ev")
        has_versions &= not self.is_stream and not self.owns_target
        self.style = random.choice(["unversioned", "unversioned", "versioned", "mixed"]) if has_versions else "unversioned"
        self.ids = [f"{name}-{number}" for number in range(3)]
        self.timestamp = BASE_MILLIS + int(time.monotonic() * 1000) + random.choice([0, 0, random.randrange(-10 ** 10, 10 ** 10)])
        self.versions: dict[str, int] = collections.defaultdict(lambda: random.choice(FIRST_VERSIONS))
        self.last_results: dict[str, tuple[Entry, Entry]] = {}
        self.last_write: Entry | None = None
        self.unknown_count = self.write_count = 0

    def get_entry_fields(self) -> Entry:
        return {"workload": "register", "target": self.target, "is_auto_created": self.target not in SHARED_TARGETS}


class RegisterWorkload:
    def __init__(self, recorder: Recorder, is_sparse: bool) -> None:
        self.recorder, self.is_sparse, self.groups = recorder, is_sparse, [KeyGroup("g0", False)]

    def is_closed(self, group: KeyGroup) -> bool:
        """During a failover, the ids with both kinds of write are left to the merge workload."""
        return (group.unknown_count >= MAX_UNKNOWN_WRITES or group.write_count >= MAX_GROUP_WRITES
                or (group.style == "mixed" and self.recorder.is_failing_over))

    def select_group(self) -> KeyGroup:
        newest = self.groups[-1]
        if self.is_closed(newest) or newest.write_count > (1 if self.is_sparse else 8) and random.random() < 0.1:
            self.groups.append(KeyGroup(f"g{next(self.recorder.serials)}", self.recorder.feature_level >= 4))
        return random.choice(self.groups[-random.choice([1, 10, 50, 50] if self.is_sparse else [1, 1, 1, 4, 30, 300]):])

    def create_item(self, group: KeyGroup) -> Entry:
        key, serial = random.choice(group.ids), next(self.recorder.serials)
        last_item, last_result = group.last_results.get(key, ({}, {}))
        actions = ["create", "delete", "update", "update", *(["create"] if group.is_stream else ["index", "upsert"])]
        action = "create" if group.is_stream and not last_item else random.choice(actions)
        values = {"serial": 0} if group.is_stream and action == "create" else {"serial": serial, random.choice("ab"): serial}
        if not group.is_stream and action != "update" and random.random() < 0.05:
            values[f"dynamic{int(time.monotonic() / 3)}"] = 1
        item = {"id": key, "number": serial, "action": action, "source": {"@timestamp": group.timestamp, "group": group.name, "key": key, **values}}
        if group.is_stream and action != "create":
            item["_index"] = last_result["_index"]
        if group.style == "versioned" or (group.style == "mixed" and random.random() < 0.4):
            item.update(action=random.choice(["index", "index", "delete"]), version=max(0, group.versions[key] + random.randint(-2, 3)),
                        version_type=random.choice(["external", "external_gte"]))
        elif last_item and action == "update" and random.random() < 0.3:
            # The repetition is a noop unless another write came between.
            item["source"] = {name: value for name, value in last_item["source"].items() if not name.startswith("dynamic")}
        elif last_item and action in ("index", "update", "delete") and not group.owns_target and random.random() < 0.4:
            # A re-created index repeats sequence numbers, so a condition would not identify a version there.
            item.update(if_seq_no=last_result["_seq_no"], if_primary_term=last_result["_primary_term"], expected_write=last_item["number"])
        elif action == "index" and random.random() < 0.05:
            item.update(is_invalid=True, source={**item["source"], "raw": "text"})
        if item["action"] == "delete":
            del item["source"]
        return item

    def write_group(self, group: KeyGroup) -> None:
        items = [self.create_item(group) for _ in range(random.choice([1, 1, 2, 5]))]
        entry = self.recorder.send_bulk(items=items, **group.get_entry_fields())
        group.unknown_count += any(map(is_unknown, entry["results"]))
        for item, result in zip(items, entry["results"]):
            if is_acknowledged(result):
                group.last_write, group.versions[item["id"]] = entry, max(group.versions[item["id"]], result["_version"])
            if result.get("result") in ("created", "updated"):
                group.last_results[item["id"]] = item, result

    def delete_by_query(self, group: KeyGroup) -> None:
        key = random.choice(group.ids)
        exchange, response = self.recorder.send_request(self.recorder.select_node(), "POST", f"/{group.target}/_delete_by_query?timeout=3s", {
            "query": random.choice([{"ids": {"values": [key]}}, {"term": {"key": key}}])})
        group.unknown_count += is_unknown(exchange)
        self.recorder.add_entry("delete_by_query", ids=[key], deleted=response.get("deleted"), **group.get_entry_fields(), **exchange)

    def delete_target(self, group: KeyGroup) -> None:
        exchange = self.recorder.send_request(self.recorder.select_node(), "DELETE", get_target_path(group.target))[0]
        group.unknown_count += is_unknown(exchange)
        self.recorder.add_entry("delete_index", ids=group.ids, **group.get_entry_fields(), **exchange)

    def change_group(self, group: KeyGroup) -> bool:
        """Returns False if `group` takes no write now."""
        recorder, choice = self.recorder, random.random()
        if self.is_closed(group) or recorder.is_tail_unannounced:
            return False
        group.write_count += 1
        if choice < 0.04 and group.style != "versioned":
            self.delete_by_query(group)
        elif choice < 0.16 and group.owns_target and not (recorder.region_count == 2 and recorder.is_failing_over):
            # Without a failover group, a successor's write voids the deletion (docs/failover.md, Limits).
            self.delete_target(group)
        else:
            self.write_group(group)
        return True

    def send_request(self) -> None:
        group = self.select_group()
        if random.random() < 0.5:
            with self.recorder.begin_write():
                if self.change_group(group):
                    return
        node = self.recorder.select_node()
        method = random.choice(["get"] * (0 if group.is_stream else 9) + ["search"] * 8 + ["count", "aggregation"] * 3 + ["scroll"])
        self.read_group(group, node, method, self.recorder.select_freshness(node, group.last_write))

    def read_group(self, group: KeyGroup, node: str, method: str, fields: Entry) -> None:
        """Records the found documents as [id, values, version]. A method that does not return the values or the version gives None."""
        ids = [random.choice(group.ids)] if method == "count" else group.ids
        filters = [random.choice([{"terms": {"key": ids}}, {"ids": {"values": ids}},
                                  {"term": {"key": ids[0]} if method == "count" else {"group": group.name}}])]
        if random.random() < 0.3:
            filters.append({"range": {"@timestamp": {"gte": group.timestamp, "lte": group.timestamp}}})
        body: Entry = {"query": {"bool": {"filter": filters}}}
        hits, documents = [], []
        if method in ("get", "count"):
            endpoint, body = ("_mget", {"ids": ids}) if method == "get" else ("_count", body)
            exchange, response = self.recorder.send_request(node, "POST", f"/{group.target}/{endpoint}?{fields['parameters']}", body)
            fields.update(exchange, **extract_read_metadata(response), is_realtime=method == "get" and not fields["parameters"])
            failed_ids = [document["_id"] for document in response.get("docs", []) if document.get("error", {}).get("type", NO_INDEX) != NO_INDEX]
            ids, hits = [key for key in ids if key not in failed_ids], [document for document in response.get("docs", []) if document.get("found")]
            documents = [[key, None, None] for key in ids for _ in range(response.get("count", 0))]
        elif method == "aggregation":
            body.update(size=0, aggs={"keys": {"terms": {"field": "key"}, "aggs": {name: {"max": {"field": name}} for name in VALUE_FIELDS}}})
            buckets = self.recorder.search_documents(node, group.target, body, fields)[0].get("aggregations", {}).get("keys", {}).get("buckets", [])
            documents = [[bucket["key"], [bucket[name]["value"] and int(float(bucket[name]["value"])) for name in VALUE_FIELDS], None]
                         for bucket in buckets for _ in range(bucket["doc_count"])]
        else:
            body.update(version=True, size=1 if method == "scroll" else 10, sort=random.choice([
                "_doc", "_score", {"@timestamp": {"order": "desc", "unmapped_type": "date"}}, {"serial": {"unmapped_type": "long"}}]))
            hits = self.recorder.search_documents(node, group.target, body, fields, method == "scroll")[1]
        documents += [[hit["_id"], [hit["_source"].get(name) for name in VALUE_FIELDS], hit["_version"]] for hit in hits]
        if ids:
            self.recorder.add_entry("get", method=method, ids=ids, documents=documents, **group.get_entry_fields(), **fields)

    def maintain_target(self) -> None:
        target = random.choice(self.groups).target
        endpoint = random.choice(["_flush", "_forcemerge"] + ["_rollover"] * 2 * target.startswith("ev"))
        self.recorder.send_request(self.recorder.select_node(self.recorder.leader), "POST", f"/{target}/{endpoint}", timeout=2)
        time.sleep(random.uniform(0.2, 1.5))
