"""Changes to the valid record of one key group. Each function gets a final read, and the write that stored that read's first hit."""
from __future__ import annotations

import collections
from collections.abc import Iterator

from record import Entry, Record, Write, is_acknowledged, is_unknown


def lose_write(read: Entry, write: Write) -> None:
    del read["documents"][0]


def change_value(read: Entry, write: Write) -> None:
    read["documents"][0][1][1] = -1


def duplicate_hit(read: Entry, write: Write) -> None:
    read["documents"].append(read["documents"][0])


def refuse_stored_write(read: Entry, write: Write) -> None:
    write.result.clear()
    write.result.update(status=429, error="rejected_execution_exception")


def ignore_condition(read: Entry, write: Write) -> None:
    write.item.pop("version", None)
    write.item["expected_write"] = -1


def allow_stale_read(read: Entry, write: Write) -> None:
    """The control of the next two, and no error: the read lacks the write and reports a staleness that permits that."""
    lose_write(read, write)
    del read["max_staleness_ms"]
    read["freshness"]["staleness_ms"] = 10 ** 9


def ignore_token(read: Entry, write: Write) -> None:
    allow_stale_read(read, write)
    read["follows"] = write.entry["number"]


def ignore_refresh(read: Entry, write: Write) -> None:
    allow_stale_read(read, write)
    read["node"], write.entry["has_refresh"] = write.entry["node"], True


GROUP_PLANTS = (lose_write, change_value, duplicate_hit, refuse_stored_write, ignore_condition, allow_stale_read, ignore_token, ignore_refresh)


def list_groups(record: Record) -> Iterator[list[Entry]]:
    """Yields the entries of each key group that has no unknown outcome, deleted index or write in a window, which could explain an error."""
    groups = collections.defaultdict(list)
    for entry in (entry for kind in ("write", "get", "delete_by_query", "delete_index") for entry in record.list_entries(kind)):
        if entry.get("workload") == "register":
            groups[(entry.get("ids") or [entry["items"][0]["id"]])[0].split("-")[0]].append({**entry, "has_refresh": False})
    for entries in groups.values():
        changes = [entry for entry in entries if entry["kind"] != "get"]
        if not any(entry["kind"] == "delete_index" or any(map(is_unknown, [entry, *entry.get("results", ())]))
                   or record.list_windows(entry["start"], entry["end"]) for entry in changes):
            yield entries + record.barriers


def find_final_write(record: Record) -> tuple[Entry, Write] | None:
    for read in (read for read in record.list_entries("get") if read.get("is_final") and read["documents"]):
        key, (serial, *_), _ = read["documents"][0]
        writes = [write for write in record.list_writes() if write.item["id"] == key and write.item.get("source", {}).get("serial") == serial]
        if serial and len(writes) == 1 and is_acknowledged(writes[0].result):
            return read, writes[0]
    return None
