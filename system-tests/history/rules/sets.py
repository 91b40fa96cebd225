"""A read of documents that are written once shows each that it must, once, and none that was refused."""
from __future__ import annotations

import collections
import math
from collections.abc import Iterator

from record import RETENTION_SECONDS, Entry, Record, Violation, Write, is_acknowledged, is_scroll_of_expired_generation, is_unknown, may_have_effect

Attempts = dict[int, list[Write]]


class Bucket:
    """The documents that one query selects. `attempts` has the writes of each serial."""

    def __init__(self, record: Record, target: str, attempts: Attempts, reads: list[Entry]) -> None:
        self.record, self.target, self.attempts, self.reads = record, target, attempts, reads
        self.deletions = record.list_index_deletions(target)
        # By serial: the earliest and the latest time at which it can have been stored, and the first at which it is known to be.
        self.first_starts: dict[int, float] = {}
        self.deadlines: dict[int, float] = {}
        self.stored_times: dict[int, float] = collections.defaultdict(lambda: math.inf)
        for serial, writes in attempts.items():
            possible = [write for write in writes if may_have_effect(write.result)]
            if possible:
                self.first_starts[serial] = min(write.entry["start"] for write in possible)
                self.deadlines[serial] = max(record.get_effect_end(write.entry, write.result) for write in possible)
            self.stored_times[serial] = min((entry["end"] for entry, _, result in writes if is_acknowledged(result) or result["status"] == 409),
                                            default=math.inf)
        for read in reads:
            for serial in read["serials"]:
                self.stored_times[serial] = min(self.stored_times[serial], read["end"])

    def check_retries(self) -> Iterator[Violation]:
        for serial, writes in self.attempts.items():
            created = [write.entry for write in writes if write.result["status"] == 201]
            # Only a leader that lacks a tail can store an event again.
            if any(not self.record.list_windows(later["start"], later["end"]) and not self.record.list_windows(earlier["start"], earlier["end"])
                   for earlier, later in zip(created, created[1:])):
                yield Violation("duplicate", f"{serial} in {self.target} got 201 in the entries {[entry['number'] for entry in created]}")
            if any(result["status"] == 409 and self.first_starts.get(serial, math.inf) > entry["end"] for entry, _, result in writes):
                yield Violation("needless_conflict", f"{serial} in {self.target} got 409 although no attempt can have stored it")

    def is_removable(self, serial: int, read: Entry) -> bool:
        first_start = self.first_starts[serial]
        return (self.target == "expiring" and read["end"] > first_start + RETENTION_SECONDS) or any(
            deletion["start"] <= read["end"] and self.record.get_effect_end(deletion) >= first_start for deletion in self.deletions)

    def check_read(self, read: Entry) -> Iterator[Violation]:
        record, serials = self.record, set(read["serials"])
        name = f"read {read['number']} of {self.target} at {read['node']} ({read['method']} {read['parameters'][:24]} {read['freshness']})"
        is_complete, horizon = not read["freshness"].get("incomplete"), record.get_horizon(read)
        record.counts[f"reads of sets ({read['method']})"] += 1
        if phantoms := [serial for serial in serials if self.first_starts.get(serial, math.inf) > read["end"]]:
            yield Violation("phantom", f"{name} shows {phantoms[:5]}, which were refused or not yet sent")
        if len(serials) < len(read["serials"]) and (is_complete or self.target != "events"):
            yield Violation("duplicate", f"{name} shows {[serial for serial, count in collections.Counter(read['serials']).items() if count > 1][:5]} twice")
        if read["changed_sources"]:
            yield Violation("source", f"{name} returned other bytes for {read['changed_sources'][:5]}")
        if read.get("is_unfinished"):
            return
        missing, late = [], []
        for serial in self.first_starts.keys() - serials:
            # A document with an unindexed value matches no query of that value, and such a read is incomplete.
            is_promised = (is_complete or not read.get("has_value_query")) and any(
                is_acknowledged(result) and record.is_promised(entry, read) for entry, _, result in self.attempts[serial])
            if not (is_promised or is_complete) or self.is_removable(serial, read):
                continue
            if is_promised or record.get_visible_time(self.stored_times[serial], read) < horizon:
                missing.append(serial)
            elif record.get_visible_time(self.deadlines[serial], read) < horizon and self.stored_times[serial] < math.inf:
                late.append(serial)
        if missing:
            yield Violation("missing", f"{name} lacks {len(missing)} stored documents, such as {missing[:5]}")
        if late:
            yield Violation("late_write", f"{name} lacks {late[:5]}, whose writes ended before a barrier and which appear later")
        if self.target == "sequence" and is_complete and serials and not any(
                record.may_lack_writes(window, read) for window in record.list_windows(horizon, read["end"])):
            if gaps := [serial for serial in self.first_starts if serial < max(serials) and serial not in serials]:
                yield Violation("gap", f"{name} shows {max(serials)} without {gaps[:5]}")
        if self.deletions and is_complete:
            yield from self.check_deletions(name, read)

    def check_deletions(self, name: str, read: Entry) -> Iterator[Violation]:
        record, horizon, serials = self.record, self.record.get_horizon(read), self.first_starts.keys() & read["serials"]
        for deletion in self.deletions:
            if deletion["status"] == 200 and deletion["end"] < horizon and not record.list_windows(deletion["start"], deletion["end"]):
                if undeleted := [serial for serial in serials if self.deadlines[serial] < deletion["start"]]:
                    yield Violation("deleted_index", f"{name} shows {undeleted[:5]} after the deletion {deletion['number']}")
        oldest_end = min((min(self.deadlines[serial], self.stored_times[serial]) for serial in serials), default=math.inf)
        skipped = [serial for serial, start in self.first_starts.items() if serial not in serials and start > oldest_end
                   and self.stored_times[serial] < horizon]
        if skipped and not record.list_windows(oldest_end, read["end"]):
            yield Violation("missing", f"{name} lacks {skipped[:5]}, but shows an earlier document, so no deletion of the index explains it")


def check_sets(record: Record) -> Iterator[Violation]:
    attempts: dict[tuple[str, int], Attempts] = collections.defaultdict(lambda: collections.defaultdict(list))
    for write in record.list_writes():
        source = write.item.get("source", {})
        if "bucket" in source:
            attempts[write.entry["target"], source["bucket"]][source["serial"]].append(write)
    reads = collections.defaultdict(list)
    for read in record.list_entries("read"):
        if read["status"] in (200, 404) and read["freshness"] and not is_scroll_of_expired_generation(read):
            reads[read["target"], read["bucket"]].append(read)
    for key, bucket_reads in reads.items():
        bucket = Bucket(record, key[0], attempts[key], bucket_reads)
        yield from bucket.check_retries()
        for read in bucket_reads:
            yield from bucket.check_read(read)


def check_deleted_documents(record: Record) -> Iterator[Violation]:
    """Each acknowledged document of a re-created index is in the last index of that name, or in one snapshot of a deleted one."""
    contents = record.list_entries("contents")
    holder_counts = collections.Counter(serial for entry in contents for serial in entry["serials"])
    restored = {entry["deletion"] for entry in contents if "deletion" in entry}
    deletions = {entry["target"]: record.list_index_deletions(entry["target"]) for entry in contents if entry.get("is_final")}
    record.counts["deleted indices restored"] += len(restored)
    for entry, item, result in record.list_writes("recreated"):
        count = holder_counts[item["source"]["serial"]]
        if entry["target"] not in deletions or count == int(is_acknowledged(result)) or (is_unknown(result) and count == 1):
            continue
        following = [deletion for deletion in deletions[entry["target"]] if record.get_effect_end(deletion) >= entry["start"]]
        last = next((index for index, deletion in enumerate(following) if deletion["status"] == 200 and deletion["start"] > entry["end"]), len(following))
        if any(record.list_windows(entry["start"], deletion["end"]) or (not count and deletion["number"] not in restored) for deletion in following[:last + 1]):
            record.counts["deleted documents without a restored snapshot"] += 1
        else:
            yield Violation("undelete", f"{item['source']['serial']} of entry {entry['number']} got {result}, and is in {count} indices or snapshots")
