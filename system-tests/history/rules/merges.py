"""A merged document is what one leader would have made of all writes in origin order (docs/tail-recovery.md)."""
from __future__ import annotations

import collections
import itertools
import json
import math
from collections.abc import Iterator
from typing import Any

from record import Entry, Record, Violation, Write, is_unknown, may_have_effect


def merge_fields(base: Entry, patch: Entry) -> Entry:
    merged = dict(base)
    for name, value in patch.items():
        merged[name] = merge_fields(merged[name], value) if isinstance(value, dict) and isinstance(merged.get(name), dict) else value
    return merged


def list_leaves(source: Any) -> list[Any]:
    return [leaf for value in source.values() for leaf in list_leaves(value)] if isinstance(source, dict) else [source]


def needs_conflict_entry(put: Write, writes: list[Write], refused_writes: list[Write]) -> bool:
    """Returns False if `put` has an external version and loses to another one, or to a delete with a higher `_version`."""
    if "version" not in put.item:
        return True
    index, version = next(index for index, write in enumerate(writes) if write is put), put.item["version"]
    # An earlier write beats only a put that it refuses, and a later one only if it is accepted.
    rivals = writes[:index] * (put in refused_writes) + [write for write in writes[index + 1:] if write not in refused_writes]
    return not any(write.item["version"] >= version if "version" in write.item else
                   write.item["action"] == "delete" and write.result.get("_version", math.inf) > version for write in rivals)


class Replay:
    """Runs `writes` as one leader would. One that has no version and no response counts as acknowledged with `unknown_version`."""

    def __init__(self, writes: list[Write], unknown_version: int = 0) -> None:
        self.source: Entry | None = None
        self.max_version = -1
        # The values that may need a conflict entry, with their writes, and those that a delete has removed and so must have none.
        self.displaced: dict[Any, Write] = {}
        self.erased: set[Any] = set()
        self.replaced: set[Any] = set()
        self.writers: dict[Any, Write] = {}
        # The version of the last put that had one, and the writes without a version that have changed the document since.
        self.put_version: int | None = None
        self.changes: list[Write] = []
        # Every leader has seen side 0. The third leader of a double failover can be the first one, or have merged its tail.
        self.first_unseen_side = 2 if any(write.entry["side"] == 3 for write in writes) else 1
        refused_writes = []
        for write, next_write in zip(writes, [*writes[1:], None]):
            if self.is_refused(write):
                refused_writes.append(write)
                # Its own leader has replaced these values, so they need no entry if they return and lose again.
                self.replaced |= {value for value, writer in self.writers.items() if writer.entry["side"] == write.entry["side"]}
                if "source" in write.item and (next_write is None or next_write.entry["side"] != write.entry["side"]):
                    self.displaced.update(dict.fromkeys(list_leaves(write.item["source"]), write))
            else:
                self.apply_write(write)
            self.max_version = max(self.max_version, write.item.get("version", write.result.get("_version", unknown_version)))
        self.conflict_values = {value for value in self.displaced.keys() - self.replaced - set(list_leaves(self.source or {}))
                                if needs_conflict_entry(self.displaced[value], writes, refused_writes)}

    def is_refused(self, write: Write) -> bool:
        version = write.item.get("version")
        if version is None:
            return False
        is_repetition = version == self.put_version and any(
            change.item["action"] not in ("update", "upsert") or change.entry["side"] != write.entry["side"] for change in self.changes)
        return is_repetition or version < self.max_version + (write.item["version_type"] == "external")

    def apply_write(self, write: Write) -> None:
        entry, item, result = write
        previous = set(list_leaves(self.source or {}))
        if item["action"] == "delete":
            self.source, self.erased, self.displaced = None, self.erased | set(self.displaced) | previous, {}
        else:
            self.source = merge_fields(self.source or {}, item["source"]) if item["action"] in ("update", "upsert") else item["source"]
            current = set(list_leaves(self.source))
            self.displaced |= {value: self.writers[value] for value in previous - current
                               if self.first_unseen_side <= self.writers[value].entry["side"] < entry["side"]}
            self.erased -= current
            self.writers.update(dict.fromkeys(list_leaves(item["source"]), write))
        if "version" in item:
            self.put_version, self.changes = None if item["action"] == "delete" else item["version"], []
        elif result.get("result") != "noop":
            self.changes.append(write)


def collapse_joiner_writes(writes: list[Write]) -> list[Write]:
    """A joiner's document is stored as a new write, with the external version of its last change. Its deletes have no effect."""
    joiner_writes = [write for write in writes if write.entry["is_joiner"]]
    source = Replay(joiner_writes).source
    changes = [write for write in joiner_writes if write.result.get("result") != "noop"]
    puts = [last._replace(item={**last.item, "action": "index", "source": source}) for last in changes[-1:] if source]
    return [write for write in writes if not write.entry["is_joiner"]] + puts


def list_replays(writes: list[Write]) -> list[Replay]:
    """Returns a replay for each way in which the writes with unknown outcomes can have ended."""
    has_unknown_version = any(is_unknown(write.result) and "version" not in write.item for write in writes)
    versions = {0, *(write.item["version"] + step for write in writes if "version" in write.item and has_unknown_version for step in (0, 1))}
    return [Replay(collapse_joiner_writes(list(itertools.compress(writes, choice))), version) for version in sorted(versions)
            for choice in itertools.product(*[(True, False) if is_unknown(write.result) else (True,) for write in writes])]


def format_writes(writes: list[Write]) -> str:
    return " | ".join(f"{entry['side']}{'j' * entry['is_joiner']}:{item['action']}{item.get('version', '')}{'=' * (item.get('version_type') == 'external_gte')} "
                      f"{json.dumps(item.get('source', ''))} {result.get('result', '?')} {result.get('_version', '')}" for entry, item, result in writes)


def check_merged_id(key: str, writes: list[Write], merged: Entry) -> Iterator[Violation]:
    source, *other_sources = (documents.get(key) for documents in merged["regions"].values())
    conflicts = merged["conflicts"].get(key, [])
    history = f"in {merged['target']} with the conflict entries {conflicts}, after {format_writes(writes)}"
    if any(other != source for other in other_sources):
        yield Violation("merge", f"{key} differs between regions: {[source, *other_sources]} {history}")
    replays = list_replays(writes)
    matching, conflict_values = [replay for replay in replays if replay.source == source], {leaf for entry in conflicts for leaf in list_leaves(entry)}
    if not matching:
        yield Violation("merge", f"{key} is {source}, expected {replays[0].source}, {history}")
    elif all(replay.conflict_values - conflict_values for replay in matching):
        yield Violation("conflict_entry", f"{key} lacks an entry with {matching[0].conflict_values - conflict_values} {history}")
    elif all(replay.erased & conflict_values for replay in matching):
        yield Violation("erasure", f"{key} keeps the deleted {matching[0].erased & conflict_values} {history}")
    if any("version" in write.item for write in writes):
        # The highest acknowledged version, plus 1 if a write without a version has followed its put.
        unversioned = [write for write in writes if "version" not in write.item and write.result.get("result") != "noop"]
        limit = max(write.item.get("version", write.result.get("_version", 0)) for write in writes) + bool(unversioned) + sum(
            is_unknown(write.result) for write in unversioned)
        if merged["versions"].get(key, -1) > limit:
            yield Violation("version", f"{key} has the version {merged['versions'][key]}, which refuses the valid {limit + 1}, {history}")
    # A probe can repeat the version of a joiner's delete, which has no effect.
    if merged["accepted_probes"].get(key, math.inf) <= min(replay.max_version for replay in replays):
        yield Violation("version", f"{key} accepted the external version {merged['accepted_probes'][key]} again {history}")


def check_merges(record: Record) -> Iterator[Violation]:
    writes = collections.defaultdict(list)
    for write in record.list_writes("merge"):
        if may_have_effect(write.result):
            writes[write.item["id"]].append(write)
    for merged in record.list_entries("merged"):
        for key in merged["ids"]:
            record.counts["merged ids"] += 1
            yield from check_merged_id(key, writes[key], merged)


def check_merged_again(record: Record) -> Iterator[Violation]:
    """A merged document that no later request wrote must outlast every further fault, and a deleted one must stay deleted."""
    written_ids = {write.item["id"] for write in record.list_writes("probe") if may_have_effect(write.result)}
    sources = {key: next(iter(merged["regions"].values())).get(key) for merged in record.list_entries("merged") for key in merged["ids"]}
    for final in record.list_entries("merged_again"):
        expected_sources = {**{key: sources[key] for key in sources.keys() - written_ids}, **dict.fromkeys(final["deleted_ids"])}
        record.counts["merged ids read again"] += len(expected_sources)
        for key, expected in expected_sources.items():
            if final["documents"].get(key) != expected:
                yield Violation("merge", f"{key} was {expected} after its merge, and is {final['documents'].get(key)}")
