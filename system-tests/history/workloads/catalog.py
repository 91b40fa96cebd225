"""Clients that move a write alias, replace a template, roll a stream over, and delete and undelete indices."""
from __future__ import annotations

import random
import time
from typing import Any

from clients import Recorder
from record import Entry
from workloads.sets import ALIAS_MEMBERS


class CatalogWorkload:
    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder

    def send_to_leader(self, method: str, path: str, body: Any = None, region: str = "") -> tuple[Entry, Entry]:
        return self.recorder.send_request(self.recorder.select_node(region or self.recorder.leader), method, path, body, timeout=35)

    def send_change(self, method: str, path: str, body: Any = None, region: str = "") -> Entry:
        with self.recorder.begin_write():
            return self.send_to_leader(method, path, body, region)[0]

    def change_catalog(self) -> None:
        choice, serial = random.random(), next(self.recorder.serials)
        if choice < 0.45 and self.recorder.feature_level >= 4:
            index = random.choice(ALIAS_MEMBERS)
            actions = [{"add": {"index": member, "alias": "current", "is_write_index": member == index}} for member in ALIAS_MEMBERS]
            self.recorder.add_entry("alias", index=index, **self.send_change("POST", "/_aliases", {"actions": actions}))
        elif choice < 0.9:
            body = {"index_patterns": ["unused-*"], "_meta": {"serial": serial}}
            self.recorder.add_entry("put_template", serial=serial, **self.send_change("PUT", "/_index_template/register", body))
            for _ in range(2):
                exchange, response = self.send_to_leader("GET", "/_index_template/register")
                serials = [template["index_template"]["_meta"]["serial"] for template in response.get("index_templates", [])]
                self.recorder.add_entry("get_template", serial=serials[0] if serials else None, **exchange)
        else:
            self.send_change("POST", "/events/_rollover")
        time.sleep(0.3)

    def read_streams(self) -> None:
        exchange, response = self.recorder.send_request(self.recorder.select_node(), "GET", "/_data_stream/events,expiring,ev-main,ev-wide")
        for stream in response.get("data_streams", []):
            self.recorder.add_entry("get_stream", indices=[index["index_name"] for index in stream["indices"]], **exchange)
        if random.random() < 0.1:
            path = f"/{random.choice(['merge', 'events'])}/{random.choice(['_flush', '_forcemerge'])}"
            self.recorder.send_request(self.recorder.select_node(self.recorder.leader), "POST", path, timeout=2)
        time.sleep(0.4)

    def read_contents(self, index: str, **fields: Any) -> bool:
        """Records all serials of `index`, and returns whether the search succeeded."""
        path = f"/{index}/_search?max_staleness=0&ignore_unavailable={str('is_final' in fields).lower()}"
        exchange, response = self.recorder.send_request(self.recorder.select_node(), "POST", path, {"size": 10000, "_source": ["serial"]})
        if exchange["status"] == 200:
            self.recorder.add_entry("contents", serials=[hit["_source"]["serial"] for hit in response["hits"]["hits"]], **exchange, **fields)
        return exchange["status"] == 200

    def recreate_index(self) -> None:
        """Deletes an index under writes, which create it again, and reads the snapshot that the deletion leaves."""
        time.sleep(random.choice([0.2, 2, 4]))
        # Each cluster lists only the snapshots of its own deletions.
        target, region = random.choice(["tmp-0", "tmp-1"]), self.recorder.leader
        exchange, response = self.send_to_leader("GET", f"/_snapshot/deleted/{target}*", region=region)
        if exchange["status"] != 200:
            return
        known_names = {snapshot["snapshot"] for snapshot in response["snapshots"]}
        deletion = self.recorder.add_entry("delete_index", target=target, **self.send_change("DELETE", f"/{target}", region=region))
        if random.random() < 0.3:
            self.send_change("PUT", f"/{target}")
        for _ in range(6 if deletion["status"] == 200 else 0):
            snapshots = [snapshot for snapshot in self.send_to_leader("GET", f"/_snapshot/deleted/{target}*", region=region)[1].get("snapshots", [])
                         if snapshot["snapshot"] not in known_names]
            if len(snapshots) == 1 and snapshots[0]["state"] == "SUCCESS" and self.read_snapshot(snapshots[0], deletion, region):
                return
            time.sleep(1)

    def read_snapshot(self, snapshot: Entry, deletion: Entry, region: str) -> bool:
        name, path = f"old-{next(self.recorder.serials)}", f"/_snapshot/deleted/{snapshot['snapshot']}"
        body = {"rename_pattern": ".+", "rename_replacement": name}
        exchange = self.send_change("POST", f"{path}/_restore?wait_for_completion=true&timeout=15s", body, region)
        is_read = exchange["status"] == 200 and self.read_contents(name, target=deletion["target"], deletion=deletion["number"], snapshot=snapshot)
        self.send_change("DELETE", f"/{name}?purge=true")
        if is_read:
            self.send_change("DELETE", path, region=region)
        return is_read
