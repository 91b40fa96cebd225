"""One region acknowledges at a time, writes go on, and all copies end equal."""
from __future__ import annotations

import collections
import math
from collections.abc import Iterator

from record import Record, Violation, get_region, is_acknowledged

MAX_TAKEOVER_SECONDS = 60
MIN_WRITES_PER_BARRIER, MIN_WRITES_PER_MINUTE = 5, 100


def check_leaders(record: Record) -> Iterator[Violation]:
    acknowledgements = [(entry, result.get("_forwarded_to", get_region(entry))) for entry, _, result in record.list_writes() if is_acknowledged(result)]
    for window in (window for window in record.windows if "first_heal" in window):
        inside = [(entry, region) for entry, region in acknowledgements if window["fault_time"] <= entry["start"] <= window["end"]]
        takeover = min((entry["end"] for entry, region in inside if region != window["leader"]), default=math.inf)
        record.counts["longest takeover in seconds"] = max(record.counts["longest takeover in seconds"], round(min(takeover - window["fault_time"], 999)))
        if takeover - window["fault_time"] > MAX_TAKEOVER_SECONDS:
            yield Violation("takeover", f"no successor of {window['leader']} acknowledged a write within {MAX_TAKEOVER_SECONDS} s of {window['fault_time']:.0f}")
        late = [entry["number"] for entry, region in inside if region == window["leader"] and takeover < entry["start"] and entry["end"] <= window["first_heal"]]
        if late and window["fault"] != "forced_promotion":
            yield Violation("two_leaders", f"{window['leader']} acknowledged the entries {late[:5]} after its successor's first write")


def check_write_counts(record: Record) -> Iterator[Violation]:
    """A record of reads alone proves nothing."""
    times = [entry["end"] for entry, _, result in record.list_writes() if is_acknowledged(result) and entry["workload"] not in ("merge", "probe")]
    barriers = [barrier for barrier in record.barriers if barrier["has_load"]]
    intervals = [(before["start"], after["end"], MIN_WRITES_PER_BARRIER) for before, after in zip(barriers, barriers[1:])]
    intervals += [(start, start + 60, MIN_WRITES_PER_MINUTE) for start in range(int(barriers[0]["start"]), int(barriers[-1]["end"]) - 60, 60)]
    for start, end, min_count in intervals:
        if (count := sum(start <= time <= end for time in times)) < min_count:
            yield Violation("idle", f"{count} writes were acknowledged from {start:.0f} to {end:.0f}, expected at least {min_count}")


def check_copies(record: Record) -> Iterator[Violation]:
    digests: dict[tuple[object, ...], str] = {}
    for entry in record.list_entries("digests"):
        for *key, digest in entry["copies"]:
            record.counts["digests"] += 1
            if digests.setdefault(tuple(key), digest) != digest:
                yield Violation("digest", f"{key} has the digests {digests[tuple(key)]} and {digest}")
    answers = collections.defaultdict(set)
    for entry in record.list_entries("answer"):
        answers[entry["target"]].add(entry["digest"])
        record.counts["final answers"] += 1
    for target in (target for target, answer_digests in answers.items() if len(answer_digests) > 1):
        yield Violation("answer", f"the nodes answer one search of {target} differently after the last barrier")
