"""Writes and reads see every acknowledged change of an alias or a template, and backing indices keep their order."""
from __future__ import annotations

import itertools
import math
from collections.abc import Iterator

from record import Entry, Record, Violation, get_region, is_acknowledged, may_have_effect

FIRST_WRITE_INDEX = "member-0"


def get_visible_time(record: Record, time: float) -> float:
    """Without a failover group, a tail can hold an acknowledged change (docs/catalog.md, When a change is acknowledged)."""
    return max([record.get_visible_time(time), *(window["end"] for window in record.list_windows(time, time) if not window["has_group"])])


def list_possible_changes(record: Record, changes: list[Entry], request: Entry) -> list[Entry | None]:
    """Returns those of `changes` that can have been in force during `request`. None stands for the state before all of them."""
    since = max((change["start"] for change in changes if change["status"] == 200 and get_visible_time(record, change["end"]) < request["start"]),
                default=-math.inf)
    return [None] * (since == -math.inf) + [change for change in changes if may_have_effect(change) and change["start"] <= request["end"]
                                            and get_visible_time(record, record.get_effect_end(change)) >= since]


def check_alias_writes(record: Record) -> Iterator[Violation]:
    for entry in record.list_entries("write"):
        indices = {result.get("_index") for result in entry["results"] if is_acknowledged(result)}
        if entry["workload"] == "alias" and indices:
            record.counts["alias writes"] += 1
            allowed = {change["index"] if change else FIRST_WRITE_INDEX for change in list_possible_changes(record, record.list_entries("alias"), entry)}
            if not indices <= allowed or (len(indices) > 1 and record.find_stable_leader(entry)):
                yield Violation("alias", f"entry {entry['number']} at {entry['node']} went to {indices}, and the write index was one of {allowed}")


def check_templates(record: Record) -> Iterator[Violation]:
    for read in record.list_entries("get_template"):
        if read["status"] in (200, 404) and record.find_stable_leader(read) == get_region(read):
            record.counts["template reads"] += 1
            allowed = [change and change["serial"] for change in list_possible_changes(record, record.list_entries("put_template"), read)]
            if read["serial"] not in allowed:
                yield Violation("template", f"read {read['number']} at {read['node']} shows the template {read['serial']}, expected one of {allowed}")


def check_backing_indices(record: Record) -> Iterator[Violation]:
    pairs: set[tuple[str, str]] = set()
    listings = {tuple(read["indices"]): read for read in record.list_entries("get_stream")}
    record.counts["distinct stream listings"] += len(listings)
    for names, read in listings.items():
        if not names or len(set(names)) < len(names) or any((second, first) in pairs for first, second in itertools.combinations(names, 2)):
            yield Violation("backing_indices", f"read {read['number']} at {read['node']} lists {names}, against another listing")
        pairs.update(itertools.combinations(names, 2))
