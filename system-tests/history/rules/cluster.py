"""One region acknowledges at a time, writes go on, and all copies end equal."""
from __future__ import annotations

import collections
import math
from collections.abc import Iterator

from record import Entry, Record, Violation, get_region, is_acknowledged

MAX_TAKEOVER_SECONDS = 60
MIN_WRITES_PER_BARRIER, MIN_WRITES_PER_MINUTE = 5, 100


def list_acknowledgements(record: Record) -> list[tuple[Entry, str]]:
    """Returns the entry of each acknowledged item, and the region that acknowledged it."""
    return [(entry, result.get("_forwarded_to", get_region(entry))) for entry, _, result in record.list_writes() if is_acknowledged(result)]


def check_leaders(record: Record) -> Iterator[Violation]:
    acknowledgements = list_acknowledgements(record)
    for window in (window for window in record.windows if "first_heal" in window):
        inside = [(entry, region) for entry, region in acknowledgements if window["fault_time"] <= entry["start"] <= window["end"]]
        takeover = min((entry["end"] for entry, region in inside if region != window["leader"]), default=math.inf)
        record.counts["longest takeover in seconds"] = max(record.counts["longest takeover in seconds"], round(min(takeover - window["fault_time"], 999)))
        if takeover - window["fault_time"] > MAX_TAKEOVER_SECONDS:
            yield Violation("takeover", f"no successor of {window['leader']} acknowledged a write within {MAX_TAKEOVER_SECONDS} s of {window['fault_time']:.0f}")
        late = [entry["number"] for entry, region in inside if region == window["leader"] and takeover < entry["start"] and entry["end"] <= window["first_heal"]]
        if late and window["fault"] != "forced_promotion":
            yield Violation("two_leaders", f"{window['leader']} acknowledged the entries {late[:5]} after its successor's first write")


def list_leader_sequence(first_leader: str, acknowledgements: list[tuple[Entry, str]], last_leader: str) -> list[str]:
    """Returns the longest sequence of leaders that `acknowledgements` prove. Overlapping requests prove no order."""
    # For each region, the ever longer sequences that end with it, and the time by which each is proven.
    sequences = collections.defaultdict(list, {first_leader: [(-math.inf, [first_leader])]})
    steps = sorted((entry["end"], entry["start"], region) for entry, region in acknowledgements)
    for end, start, region in (*steps, (math.inf, math.inf, last_leader)):
        longest = max((sequence if sequence[-1] == region else [*sequence, region]
                       for candidates in sequences.values() for time, sequence in candidates if time < start), key=len)
        if not sequences[region] or len(longest) > len(sequences[region][-1][1]):
            sequences[region].append((end, longest))
    return sequences[last_leader][-1][1]


def check_leader_changes(record: Record) -> Iterator[Violation]:
    """Between two barriers, a change of the leader needs a cause, and each change needs an epoch of its own."""
    acknowledgements = list_acknowledgements(record)
    for before, after in zip(record.barriers, record.barriers[1:]):
        window = next((window for window in record.windows if window["end"] == after["end"]), {})
        # A joiner leads itself, and check_leaders covers the failovers in which the schedule knows the times of the fault.
        is_exempt = window.get("fault") == "joiner" or "first_heal" in window
        inside = [(entry, region) for entry, region in acknowledgements if not is_exempt and before["end"] <= entry["start"] and entry["end"] <= after["start"]]
        leaders, disrupted_regions = list_leader_sequence(before["leader"], inside, after["leader"]), after["disrupted_regions"]
        description = f"the leaders from {before['end']:.0f} to {after['start']:.0f} were {leaders[:6]}"
        # Two disrupted followers leave the leader without a majority.
        if len(leaders) > 1 and not (after["is_switchover"] or before["leader"] in disrupted_regions or len(disrupted_regions) > 1):
            yield Violation("leader_change", f"{description}, although the disrupted regions were only {disrupted_regions}")
        # A barrier that could not read the epoch has a float in its place.
        if inside and isinstance(before["epoch"], int) and isinstance(after["epoch"], int) and len(leaders) - 1 > max(1, after["epoch"] - before["epoch"]):
            yield Violation("two_leaders", f"{description}, although the epoch only went from {before['epoch']} to {after['epoch']}")


def list_minutes(start: float, end: float) -> list[tuple[float, float]]:
    """Covers the whole interval. The last minute overlaps its predecessor, and is shorter only if the interval is."""
    return [*((start + offset, start + offset + 60) for offset in range(0, math.ceil(end - start) - 60, 60)), (max(start, end - 60), end)]


def list_write_times(record: Record, workload: str | None = None) -> list[float]:
    return [entry["end"] for entry, _, result in record.list_writes(workload) if is_acknowledged(result) and entry["workload"] not in ("merge", "probe")]


def get_load_interval(record: Record) -> tuple[float, float]:
    """The load can outlast its last barrier."""
    barriers = [barrier for barrier in record.barriers if barrier["has_load"]]
    return barriers[0]["start"], max([barriers[-1]["end"], *(write.entry["start"] for write in record.list_writes("register"))])


def check_write_counts(record: Record) -> Iterator[Violation]:
    """A record of reads alone proves nothing."""
    times, barriers = list_write_times(record), [barrier for barrier in record.barriers if barrier["has_load"]]
    load_interval = get_load_interval(record)
    intervals = [(before["start"], after["end"], MIN_WRITES_PER_BARRIER) for before, after in zip(barriers, barriers[1:])]
    intervals += [(start, end, MIN_WRITES_PER_MINUTE) for start, end in list_minutes(*load_interval)]
    for start, end, min_count in intervals:
        if (count := sum(start <= time <= end for time in times)) < min_count:
            yield Violation("idle", f"{count} writes were acknowledged from {start:.0f} to {end:.0f}, expected at least {min_count}")

    def subtract_holds(time: float) -> float:
        return time - sum(max(0, min(time, hold["end"]) - hold["start"]) for hold in record.list_entries("hold"))

    times = list(map(subtract_holds, list_write_times(record, "register")))
    counts = {(start, end): sum(start <= time <= end for time in times) for start, end in list_minutes(*map(subtract_holds, load_interval))}
    record.counts["fewest writes of contended ids in a minute"] = min(counts.values())
    for (start, end), count in counts.items():
        if count < MIN_WRITES_PER_MINUTE:
            yield Violation("idle_registers", f"{count} writes of contended ids were acknowledged from {start:.0f} to {end:.0f} (on a clock that "
                                              f"stops during holds), expected at least {MIN_WRITES_PER_MINUTE}")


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
