"""One client that writes the same ids on each leader of a failover in turn, and reads them after the merge.

Side 0 is the leader before the fault, and side 1 that leader once it is cut off. Sides 2 and 3 are its successors.
"""
from __future__ import annotations

import collections
import json
import random
import time

from clients import Recorder, put_template
from common import wait_until
from fault_schedule import RECOVERY_TIMEOUT_SECONDS
from record import Entry, is_acknowledged

# The last character of an id says whether its writes are unversioned, versioned or mixed.
UNVERSIONED, VERSIONED, MIXED = "u", "v", "m"
ID_COUNT = 1500


class MergeWorkload:
    def __init__(self, recorder: Recorder, settings: Entry) -> None:
        self.recorder, self.settings, self.next_side = recorder, settings, 0
        self.ids_by_target: dict[str, list[str]] = {}
        self.versions: dict[str, int] = collections.defaultdict(int)
        self.last_sources: dict[str, Entry] = {}
        self.targets: set[str] = set()
        self.deleted_ids: list[str] = []

    def put_template(self, port: int) -> None:
        put_template(port, ["merge*"], 2, self.settings)

    def begin_round(self, styles: str) -> None:
        """Writes side 0. The second index does not exist yet, so each leader creates it."""
        serials = self.recorder.serials
        self.ids_by_target = {target: [f"m{next(serials)}{random.choice(styles)}" for _ in range(ID_COUNT)] for target in ("merge", f"merge-{next(serials)}")}
        self.targets.update(self.ids_by_target)
        self.next_side = 0
        self.write_side(self.recorder.select_node(self.recorder.leader))

    def create_item(self, key: str) -> Entry:
        serial = next(self.recorder.serials)
        source = random.choice([{"a": serial}, {"b": serial}, {"o": {"x": serial}}, {"o": {"y": serial}, "a": -serial},
                                {"p": random.choice([serial, {"q": serial}, {"q": {"r": serial}}, {"s": serial, "q": {}}])}])
        item = {"id": key, "action": random.choice(["index", "index", "create", "delete", "update", "update", "upsert"]), "source": source}
        if key.endswith(VERSIONED) or (key.endswith(MIXED) and random.random() < 0.45):
            item.update(action=random.choice(["index", "index", "index", "delete"]), version=max(0, self.versions[key] + random.randint(-2, 4)),
                        version_type=random.choice(["external", "external_gte"]))
        elif item["action"] == "update" and key in self.last_sources and random.random() < 0.3:
            item["source"] = self.last_sources[key]
        if item["action"] == "delete":
            del item["source"]
        else:
            self.last_sources[key] = item["source"]
        return item

    def write_side(self, node: str, is_joiner: bool = False) -> None:
        """Sends up to three random writes for each id to `node`."""
        for target, ids in self.ids_by_target.items():
            if self.next_side or target == "merge":
                items = [self.create_item(key) for key in ids for _ in range(random.choice([0, 1, 1, 2, 3]))]
                timeout = "timeout=1s" if self.next_side > 1 else "timeout=10s"
                entry = self.recorder.send_bulk("merge", target, items, node, timeout, side=self.next_side, is_joiner=is_joiner)
                for item, result in zip(items, entry["results"]):
                    self.versions[item["id"]] = max(self.versions[item["id"]], result.get("_version", 0))
        self.next_side += 1

    def search_complete(self, region: str, target: str, body: Entry) -> list[Entry]:
        answers: list[tuple[Entry, Entry]] = []

        def try_search() -> bool:
            path = f"/{target}/_search?max_staleness=0&ignore_unavailable=true"
            answers.append(self.recorder.send_request(self.recorder.select_node(region), "POST", path, {"size": 10000, **body}))
            return answers[-1][0]["status"] == 200

        if wait_until(try_search, RECOVERY_TIMEOUT_SECONDS) is None:
            raise RuntimeError(f"a complete search of {target} in {region} still gets {answers[-1][0]}")
        return answers[-1][1]["hits"]["hits"]

    def end_round(self, regions: list[str]) -> None:
        """Also repeats the highest acknowledged version of each id that may have had an external one, which must get 409."""
        recorder = self.recorder
        for target, ids in self.ids_by_target.items():
            start, conflicts = time.monotonic(), collections.defaultdict(list)
            hits = {region: self.search_complete(region, target, {"version": True, "query": {"ids": {"values": ids}}}) for region in regions}
            for hit in self.search_complete(recorder.leader, "convoy-conflicts", {"query": {"terms": {"id": ids}}}):
                conflicts[hit["_source"]["id"]].append(json.loads(hit["_source"]["source"]))
            items = [{"id": key, "action": "delete", "version": self.versions[key], "version_type": "external"}
                     for key in ids if self.versions[key] and not key.endswith(UNVERSIONED)]
            results = recorder.send_bulk("probe", target, items, recorder.select_node(recorder.leader), "timeout=10s")["results"] if items else []
            recorder.add_entry("merged", target=target, start=start, end=time.monotonic(), ids=ids, conflicts=conflicts,
                               regions={region: {hit["_id"]: hit["_source"] for hit in hits[region]} for region in regions},
                               accepted_probes={item["id"]: item["version"] for item, result in zip(items, results) if is_acknowledged(result)},
                               versions={hit["_id"]: hit["_version"] for hit in hits[recorder.leader]})
            self.delete_ids(target, list(conflicts))
        self.ids_by_target = {}

    def delete_ids(self, target: str, ids: list[str]) -> None:
        """Deletes a third of `ids` without a version, a third with one and a third by query. Their conflict entries must follow."""
        recorder, version = self.recorder, {"version": 10 ** 6, "version_type": "external"} if self.recorder.feature_level >= 4 else {}
        items = [{"id": key, "action": "delete"} for key in ids[0::3]] + [{"id": key, "action": "delete", **version} for key in ids[1::3]]
        results = recorder.send_bulk("probe", target, items, parameters="timeout=10s")["results"] if items else []
        self.deleted_ids += [item["id"] for item, result in zip(items, results) if is_acknowledged(result)]
        # A query cannot match the id of a refused put (docs/tail-recovery.md, Conflicts).
        live_ids = [hit["_id"] for hit in self.search_complete(recorder.leader, target, {"query": {"ids": {"values": ids[2::3]}}})]
        if live_ids:
            path, body = f"/{target}/_delete_by_query", {"query": {"ids": {"values": live_ids}}}
            wait_until(lambda: recorder.send_request(recorder.select_node(), "POST", path, body)[0]["status"] == 200, RECOVERY_TIMEOUT_SECONDS, path)
            self.deleted_ids += live_ids

    def read_final_state(self) -> None:
        def list_remaining_conflicts() -> list[Entry]:
            return [hit["_source"] for hit in self.search_complete(self.recorder.leader, "convoy-conflicts", {"query": {"terms": {"id": self.deleted_ids}}})]

        start = time.monotonic()
        documents = {hit["_id"]: hit["_source"] for target in self.targets for hit in self.search_complete(self.recorder.leader, target, {})}
        wait_until(lambda: not list_remaining_conflicts(), 60)
        self.recorder.add_entry("merged_again", start=start, end=time.monotonic(), documents=documents, deleted_ids=self.deleted_ids,
                                remaining_conflicts=list_remaining_conflicts())
