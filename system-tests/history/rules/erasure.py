"""Deleted documents leave all files, and take their conflict entries with them."""
from __future__ import annotations

from collections.abc import Iterator

from record import Record, Violation


def check_erasure(record: Record) -> Iterator[Violation]:
    for entry in record.list_entries("erasure"):
        record.counts.update({"erased markers": entry["erased_count"], "live markers found in files": entry["live_count"]})
        if entry["pending"] or entry["remaining"]:
            yield Violation("erasure", f"pending: {entry['pending']}; files with erased markers: {entry['remaining'][:5]}")
    for entry in record.list_entries("merged_again"):
        record.counts["deleted ids with conflict entries"] += len(entry["deleted_ids"])
        for conflict in entry["remaining_conflicts"]:
            yield Violation("erasure", f"a conflict entry outlives the deletion of its document: {conflict}")
