"""A record of requests and responses, and the times that the rules derive from it.

Each entry has a `kind`, and a `start` and an `end` on one monotonic clock. These kinds describe the faults:

barrier   One region led with every tail merged, and every node answered a read with max_staleness=0. A write with an unknown outcome
          takes effect before the end of the next barrier, or never. Since the previous barrier, faults have hit the `disrupted_regions` as a
          whole or in a controller. `is_switchover` says that an operator has asked for another leader.
window    One unplanned change of the leader, from the barrier before it to the one after it. A switchover has none. A former leader may
          hold the writes that began before `last_takeover`. `unannounced` is the interval of the writes that a complete read may lack
          until the window ends: those beside a forced leader, of an excluded member, or of a cluster that has yet to join.
rollback  The disks of `region` were erased or restored, which undoes the effect of `refresh` there.
hold      The clients sent no write to a contended id.
upgrade   Some node ran an earlier release.
"""
from __future__ import annotations

import bisect
import collections
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

Entry = dict[str, Any]
CLOCK_TOLERANCE_SECONDS = 0.002
RETENTION_SECONDS = 20
BUCKET_SECONDS = 6
CONFLICT, MISSING, NO_INDEX = "version_conflict_engine_exception", "document_missing_exception", "index_not_found_exception"
# An update cannot create the missing backing index that it names.
INVALID_NAME = "invalid_index_name_exception"


class Violation(NamedTuple):
    rule: str
    message: str


class Write(NamedTuple):
    """One item of a bulk."""
    entry: Entry
    item: Entry
    result: Entry


def is_unknown(result: Entry) -> bool:
    return result["status"] == 0 or (result["status"] >= 500 and result.get("error") != "tail_outstanding_exception")


def is_acknowledged(result: Entry) -> bool:
    return "result" in result


def may_have_effect(result: Entry) -> bool:
    """Takes the result of a bulk item, or the entry of another change."""
    return is_acknowledged(result) or result["status"] == 200 or is_unknown(result)


def is_scroll_of_expired_generation(read: Entry) -> bool:
    """Such a scroll ends with a 404 (recorded-2)."""
    return (read["target"], read["method"], read["status"]) == ("expiring", "scroll", 404) and "has been deleted" in read["reason"]


def get_region(entry: Entry) -> str:
    return entry["node"].split("-")[0]


class Record:
    def __init__(self, entries: list[Entry]) -> None:
        self.entries_by_kind: dict[str, list[Entry]] = collections.defaultdict(list)
        for entry in sorted(entries, key=lambda entry: entry["start"]):
            self.entries_by_kind[entry["kind"]].append(entry)
        self.barriers, self.windows = self.list_entries("barrier"), self.list_entries("window")
        self.barrier_starts, self.barrier_ends = ([barrier[name] for barrier in self.barriers] for name in ("start", "end"))
        # What the rules have checked, for the report.
        self.counts: collections.Counter[str] = collections.Counter()

    def list_entries(self, kind: str) -> list[Entry]:
        return self.entries_by_kind[kind]

    def list_writes(self, workload: str | None = None) -> Iterator[Write]:
        for entry in self.list_entries("write"):
            if workload in (None, entry["workload"]):
                yield from (Write(entry, item, result) for item, result in zip(entry["items"], entry["results"]))

    def list_overlapping(self, kind: str, start: float, end: float) -> list[Entry]:
        return [entry for entry in self.list_entries(kind) if entry["start"] <= end and start <= entry["end"]]

    def list_windows(self, start: float, end: float) -> list[Entry]:
        return self.list_overlapping("window", start, end)

    def list_index_deletions(self, target: str) -> list[Entry]:
        return [entry for entry in self.list_entries("delete_index") if entry["target"] == target and may_have_effect(entry)]

    def get_effect_end(self, entry: Entry, result: Entry | None = None) -> float:
        """Returns the latest time at which `entry`, or its item with `result`, can have taken effect."""
        if not is_unknown(result or entry):
            return entry["end"]
        index = bisect.bisect_left(self.barrier_starts, entry["end"])
        return self.barrier_ends[index] if index < len(self.barriers) else math.inf

    def find_stable_leader(self, entry: Entry) -> str | None:
        """Returns the region that led from the barrier before `entry` to the one after it."""
        before, after = bisect.bisect_right(self.barrier_ends, entry["start"]) - 1, bisect.bisect_left(self.barrier_ends, entry["end"])
        if before < 0 or after == len(self.barriers) or self.list_windows(entry["start"], entry["end"]):
            return None
        return self.barriers[after]["leader"] if self.barriers[before]["epoch"] == self.barriers[after]["epoch"] else None

    def get_horizon(self, read: Entry) -> float:
        """Returns the time before which a complete `read` promises every acknowledged write."""
        staleness_millis = min(read["freshness"]["staleness_ms"], read.get("max_staleness_ms", math.inf))
        if read.get("is_realtime") and self.find_stable_leader(read) == get_region(read):
            staleness_millis = 0
        return read["start"] - staleness_millis / 1000 - CLOCK_TOLERANCE_SECONDS

    def get_visible_time(self, time: float, read: Entry | None = None) -> float:
        """Returns the time from which a complete read must show a write that took effect at `time` (docs/failover.md, Limits)."""
        return max([time, *(window["end"] for window in self.windows
                            if self.may_lack_writes(window, read) and window["unannounced"][0] <= time <= window["unannounced"][1])])

    def may_lack_writes(self, window: Entry, read: Entry | None) -> bool:
        """After accept_loss, only a read that names the excluded member may lack its writes. 0.4.0 names none."""
        return "unannounced" in window and (window["fault"] != "accept_loss" or read is None or bool(
            read["freshness"].get("excluded_members") or self.list_overlapping("upgrade", window["start"], window["end"])))

    def is_promised(self, write: Entry, read: Entry) -> bool:
        """Returns whether `read` must show the acknowledged items of `write` because of its token or its `refresh`."""
        return write["number"] == read.get("follows") or (
            write.get("has_refresh", False) and write["end"] < read["start"] and get_region(write) == get_region(read)
            and all(rollback["region"] != get_region(read) for rollback in self.list_overlapping("rollback", write["start"], read["end"])))
