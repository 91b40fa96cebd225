"""Short histories of one id, as whole records. Each invalid one is a case that an earlier checker accepted."""
from __future__ import annotations

import math
from typing import Any, NamedTuple

from record import CONFLICT, Entry

KEY, INDEX = "planted", ".ds-ev-main-000001"
BARRIER, SWITCHOVER, FAILOVER = "barrier", "switchover", "failover"


class History(NamedTuple):
    """`rule` is the one that `steps` violate, or empty for a control."""
    description: str
    rule: str
    steps: list[Any]
    target: str = "doc-main"


def create_write(action: str, serial: int, result: str | int, version: int = 0, **fields: Any) -> Entry:
    """`result` is that of an acknowledged write, or the status of another."""
    item = {"id": KEY, "number": serial, "action": action, **({} if action == "delete" else {"source": {"serial": serial}}), **fields.pop("item", {})}
    answer = ({"status": 200, "result": result, "_version": version, "_index": INDEX} if isinstance(result, str) else
              {"status": result, "error": CONFLICT if result == 409 else None})
    return {"kind": "write", "status": 200 if result else 0, "has_refresh": False, "items": [item], "results": [answer], **fields}


def create_read(serial: int | None, version: int | None = None, is_incomplete: bool = False, a: int | None = None, **fields: Any) -> Entry:
    return {"kind": "get", "status": 200, "method": "search", "parameters": "", "ids": [KEY],
            "documents": [] if serial is None else [[KEY, [serial, a, None], version]],
            "freshness": {"staleness_ms": math.inf if is_incomplete else 0, "incomplete": is_incomplete}, **fields}


def create_entries(history: History) -> list[Entry]:
    """Runs the steps one after another, between two barriers. A FAILOVER begins a window that the next barrier ends."""
    entries: list[Entry] = []
    window: Entry = {}
    for number, step in enumerate([BARRIER, *history.steps, BARRIER]):
        entry = {"number": number, "start": number, "end": number + 0.5, "node": "home-0", "target": history.target, "workload": "register"}
        if step == FAILOVER:
            window = {"kind": "window", "start": 0, "last_takeover": number}
        elif step in (BARRIER, SWITCHOVER):
            entries.append({**entry, "kind": "barrier", "leader": "home", "epoch": number if step == SWITCHOVER else 0})
            entries += [{**window, "end": entry["end"]}] if window else []
            window = {}
        else:
            entries.append({**entry, **step})
    return entries


PUT, EVENT = create_write("index", 1, "created", 1), create_write("create", 0, "created", 1)
EVENT_UPDATE = create_write("update", 2, "updated", 2, item={"_index": INDEX})
HISTORIES = [
    History("an update commits after its 503", "", [PUT, create_write("update", 2, 503), create_read(1, 1), create_read(2, 2)]),
    History("a write without a response follows a later one", "", [create_write("index", 2, 0), PUT, create_read(2, 2)]),
    History("a successor's create replaces a tail's document", "", [PUT, FAILOVER, create_write("create", 2, "created", 1), BARRIER, create_read(2)]),
    History("an event is updated beside a tail", "", [EVENT, FAILOVER, EVENT_UPDATE, BARRIER, create_read(2)], "ev-main"),
    History("a write with a 503 follows a later one", "order", [create_write("index", 2, 503), PUT, create_read(2, 2)]),
    History("an update with an unknown outcome hides a lost put", "order", [
        PUT, create_write("update", 2, 0), BARRIER, create_write("index", 3, "updated", 2), create_read(2, 3)]),
    History("an upsert with an unknown outcome hides a lost delete", "order", [
        PUT, create_write("upsert", 2, 0), BARRIER, create_write("delete", 0, "deleted", 2), create_read(2, 1)]),
    History("a create overwrites a document after a switchover", "order", [PUT, SWITCHOVER, create_write("create", 2, "created", 1)]),
    History("a needless 409 after a switchover", "order", [PUT, SWITCHOVER, create_write("index", 2, 409, item={"expected_write": 1})]),
    History("a deleted id accepts a stale external version", "order", [
        create_write("delete", 0, "not_found", 9, item={"version": 9, "version_type": "external"}), PUT,
        create_write("index", 2, "updated", 5, item={"version": 5, "version_type": "external"})]),
    History("a get shows another _version", "order", [PUT, create_read(1, 2)]),
    History("a merge invents a value of an event", "order", [EVENT, FAILOVER, EVENT_UPDATE, BARRIER, create_read(2, a=7)], "ev-main"),
    History("a merge loses the update of an event", "order", [EVENT, EVENT_UPDATE, FAILOVER, BARRIER, create_read(0)], "ev-main"),
    History("an incomplete read lacks its token's write", "incomplete_read", [
        PUT, create_write("index", 2, "updated", 2), create_read(1, 1, is_incomplete=True, follows=2)]),
]
