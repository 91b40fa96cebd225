"""One order of an id's operations must explain every response.

A write takes effect between its request and its response, or until the next barrier or never if its outcome is unknown. A complete read takes
effect between its response and the oldest time that its staleness allows, and after the writes of its token and of a `refresh` in its region.
A write is *blind* if a former leader's tail may hold its id, so its result says nothing about the former document.
"""
from __future__ import annotations

import itertools
import json
import math
from collections.abc import Iterator
from typing import Any, NamedTuple

from record import CONFLICT, INVALID_NAME, MISSING, NO_INDEX, Entry, Record, Violation, Write, is_acknowledged, is_unknown, may_have_effect
from rules.order_search import Operation, Verdict, format_operations, search_order

Values = tuple[Any, Any, Any]


class State(NamedTuple):
    """`values` is None for an absent document. `version`, and an event's backing `index`, are None once a merge may have changed them."""
    values: Values | None = None
    version: int | None = 0
    max_version: int = -1
    # The number of the item that changed the document last.
    writer: int | None = None
    index: str | None = None


def get_values(item: Entry) -> Values:
    source = item.get("source", {})
    return source.get("serial"), source.get("a"), source.get("b")


class WriteModel:
    """The effect of one bulk item. `is_merged` says whether a merge may have touched its id, and `siblings` are all writes of that id."""

    def __init__(self, write: Write, is_blind: bool, is_merged: bool, siblings: list[Write]) -> None:
        self.entry, self.item, self.result = write
        self.is_blind, self.is_merged, self.siblings = is_blind, is_merged, siblings
        self.action, self.is_event = self.item["action"], self.entry["target"].startswith("ev")
        self.is_conditional, self.is_update = "expected_write" in self.item, self.action in ("update", "upsert")
        self.is_refused = self.result.get("error") in (CONFLICT, MISSING, NO_INDEX, INVALID_NAME)
        self.is_result_exact = is_acknowledged(self.result) and not is_blind
        # The merge stores a replayed event again if the tail has deleted it.
        self.is_logged_replay = self.is_refused and is_blind and self.is_event and self.action == "create"

    def apply(self, state: State) -> list[State]:
        """A write that names a backing index finds no event of another generation."""
        index, state_index = self.item.get("_index"), None if self.is_merged else state.index
        if index is None or state.values is None or state_index == index:
            return self.apply_to_visible(state, state.values)
        may_miss = self.result.get("result") in (None, "not_found")
        return self.apply_to_visible(state, None) * may_miss + (self.apply_to_visible(state, state.values) if state_index is None else [])

    def is_allowed(self, state: State, visible: Values | None) -> bool:
        if "version" in self.item:
            return self.item["version"] >= state.max_version + (self.item["version_type"] == "external")
        if self.is_conditional:
            return visible is not None and state.writer == self.item["expected_write"]
        return visible is None if self.action == "create" else visible is not None or self.action != "update"

    def list_refusal_states(self, state: State, visible: Values | None) -> list[State]:
        if self.is_logged_replay:
            return [state if visible else State(get_values(self.item), None, state.max_version)]
        if self.result["error"] != CONFLICT:
            return [state] if visible is None else []
        # A merge can give a document a new sequence number, and an id a version that no response has shown.
        is_renumbered = self.is_merged and (self.is_conditional or ("version" in self.item and state.version is None))
        return [state] if is_renumbered or not self.is_allowed(state, visible) else []

    def list_following_values(self, visible: Values | None) -> list[Values | None]:
        values = get_values(self.item)
        if not self.is_update:
            return [None if self.action == "delete" else values]
        if self.is_event and self.is_blind and not self.is_conditional:
            # An event's update is a put of the version that its leader had, so its other fields are from some earlier write.
            earlier = [get_values(write.item) for write in self.siblings if write.entry["start"] <= self.entry["end"] and may_have_effect(write.result)]
            return list(itertools.product(*({None, *column} if value is None else [value] for value, column in zip(values, zip(*earlier)))))
        return [tuple(old if new is None else new for old, new in zip(visible or (None,) * 3, values))]

    def apply_to_visible(self, state: State, visible: Values | None) -> list[State]:
        if self.is_refused:
            return self.list_refusal_states(state, visible)
        if not self.is_allowed(state, visible):
            if not self.is_blind or self.is_conditional:
                return []
            if "version" in self.item:
                return [state]
        if self.action == "delete" and state.values and not visible:
            return [state]
        states = [following for values in self.list_following_values(visible) for following in self.list_states(state, visible, values)]
        # Either copy of an event that both leaders stored may remain.
        return states + [state] * bool(self.is_event and self.action == "create" and visible)

    def list_states(self, state: State, visible: Values | None, values: Values | None) -> list[State]:
        is_noop = self.is_update and values == visible
        outcome = "noop" if is_noop else ("deleted" if visible else "not_found") if self.action == "delete" else "updated" if visible else "created"
        if self.is_result_exact and self.result["result"] != outcome:
            return []
        writer = state.writer if is_noop else self.item["number"]
        if "version" in self.item:
            versions = [self.item["version"]]
        elif self.is_merged or state.version is None:
            return [State(values, None, state.max_version, other) for other in {writer, *[self.item["number"], state.writer] * self.is_blind}]
        else:
            # After a delete, the version starts at 1 again or follows an external one.
            versions = [state.version + (not is_noop)] if visible else sorted({1, max(1, state.max_version + 1)})
        index = self.item.get("_index") or (self.result.get("_index") if self.is_event and is_acknowledged(self.result) else None)
        return [State(values, version, max(version, state.max_version), writer, index) for version in versions
                if not self.is_result_exact or version == self.result["_version"]]


class IdHistory:
    def __init__(self, record: Record, key: str) -> None:
        self.record, self.key = record, key
        self.writes: list[Write] = []
        self.deletions: list[Entry] = []
        self.reads: list[Entry] = []

    def list_exposing_windows(self) -> list[Entry]:
        """Returns the windows in which a tail may hold this id."""
        changes = [write.entry for write in self.writes if may_have_effect(write.result)] + self.deletions
        return [window for window in self.record.windows if any(
            change["start"] <= window["last_takeover"] and window["start"] <= change["end"] for change in changes)]

    def create_write(self, write: Write, windows: list[Entry]) -> Operation | None:
        entry, item, result = write
        end = self.record.get_effect_end(entry, result)
        is_blind = any(window["start"] <= end and entry["start"] <= window["end"] for window in windows)
        model = WriteModel(write, is_blind, any(window["start"] <= end for window in windows), self.writes)
        if item.get("is_invalid") or not (may_have_effect(result) or model.is_refused):
            return None
        shown = {**item, "source": get_values(item)} if "source" in item else item
        description = f"{json.dumps(shown)} -> {json.dumps(result)}{' blind' * is_blind}{' refresh' * entry['has_refresh']}"
        if result.get("error") in (NO_INDEX, INVALID_NAME) and "_index" in item:
            # A bulk resolves the names of backing indices before any item runs, so this answer is outside the order of its items.
            entry = dict(entry)
        return Operation(entry, description, entry["start"], end, model.apply, model.is_refused and not model.is_logged_replay, is_unknown(result))

    def create_deletion(self, entry: Entry, windows: list[Entry]) -> Operation:
        end = self.record.get_effect_end(entry)
        is_merged = any(window["start"] <= end for window in windows)
        is_blind = any(window["start"] <= end and entry["start"] <= window["end"] for window in windows)
        # A match whose index is deleted meanwhile counts as deleted.
        may_find_nothing = is_blind or any(other["kind"] == "delete_index" and other["start"] <= end
                                           and entry["start"] <= self.record.get_effect_end(other) for other in self.deletions)

        def delete_document(state: State) -> list[State]:
            if entry["kind"] == "delete_index":
                return [State(version=None if is_merged else 0)]
            version = None if state.version is None or is_merged else state.version + 1
            return [State(None, version, max(version or 0, state.max_version))] if state.values or may_find_nothing else []

        description = f"{entry['kind']} -> {entry['status']} {entry.get('deleted', '')}"
        if entry["status"] == 200 and entry.get("deleted") == 0:
            return Operation(entry, description, entry["start"], end, lambda state: [] if state.values else [state], is_read=True)
        return Operation(entry, description, entry["start"], end, delete_document, is_optional=is_unknown(entry))

    def create_read(self, read: Entry) -> Operation:
        found = [document for document in read["documents"] if document[0] == self.key]

        def match_state(state: State) -> list[State]:
            # check_history allows two copies only beside a deletion. The state must then match one of them.
            is_match = state.values is None if not found else state.values is not None and any(
                (values is None or tuple(values) == state.values) and (None in (version, state.version) or version == state.version)
                for _, values, version in found)
            return [state] if is_match else []

        description = f"{read['method']} {read['parameters'][:30]} {found} {read['freshness']}"
        return Operation(read, description, self.record.get_horizon(read), read["end"], match_state, is_read=True)

    def is_before(self, first: Operation, second: Operation) -> bool:
        if second.entry["kind"] == "get":
            return first.entry["kind"] == "write" and not first.is_optional and not first.is_read and self.record.is_promised(first.entry, second.entry)
        # An answered write cannot take effect after a later one, except in a merge or on an earlier release (docs/api.md, After a 503).
        return (first.is_optional and not second.is_read and first.entry["kind"] == second.entry["kind"] == "write" and first.entry["status"] != 0
                and first.entry["end"] < second.start and not any(
                    self.record.list_overlapping(kind, first.start, second.end) for kind in ("window", "upgrade")))

    def check_incomplete_read(self, read: Entry) -> Iterator[Violation]:
        """An incomplete read shows only stored values, and nothing that the write of its token or of a `refresh` replaced."""
        self.record.counts["incomplete reads of ids"] += 1
        possible = [write for write in self.writes if may_have_effect(write.result) and write.entry["start"] <= read["end"]]
        promised_start = max((entry["start"] for entry, item, result in possible if self.record.is_promised(entry, read)
                              and is_acknowledged(result) and "version" not in item and item["action"] != "delete"), default=-math.inf)
        candidates = [item for entry, item, result in possible if self.record.get_effect_end(entry, result) >= promised_start]
        found = [values for key, values, _ in read["documents"] if key == self.key]
        if found:
            is_valid = any(values is None or any(get_values(item)[0] == values[0] for item in candidates) for values in found)
        else:
            is_valid = promised_start == -math.inf or any(item["action"] == "delete" for item in candidates) or any(
                deletion["start"] <= read["end"] and self.record.get_effect_end(deletion) >= promised_start for deletion in self.deletions)
        if not is_valid:
            yield Violation("incomplete_read", f"read {read['number']} shows {found} for {self.key}, which was never stored or precedes its token")

    def has_concurrent_deletion(self, read: Entry) -> bool:
        deletions = [(write.entry, write.result) for write in self.writes if write.item["action"] == "delete" and may_have_effect(write.result)]
        return any(self.record.get_horizon(read) <= self.record.get_effect_end(entry, result) and entry["start"] <= read["end"]
                   for entry, result in deletions + [(entry, entry) for entry in self.deletions])

    def check_history(self) -> Iterator[Violation]:
        windows = self.list_exposing_windows()
        operations = [self.create_write(write, windows) for write in self.writes] + [self.create_deletion(entry, windows) for entry in self.deletions]
        for read in self.reads:
            is_incomplete, copy_count = read["freshness"].get("incomplete"), sum(document[0] == self.key for document in read["documents"])
            # Shards are read at different times, so one generation can show a deleted event and the next its replay.
            if copy_count > 1 and not (read["target"].startswith("ev") and (is_incomplete or self.has_concurrent_deletion(read))):
                yield Violation("duplicate", f"read {read['number']} of {read['target']} shows {self.key} {copy_count} times")
            if read.get("is_unfinished") and not copy_count:
                continue
            if is_incomplete:
                yield from self.check_incomplete_read(read)
            else:
                operations.append(self.create_read(read))
        ordered = sorted(filter(None, operations), key=lambda operation: operation.entry["start"])
        verdict, longest = search_order(ordered, self.is_before, State())
        self.record.counts.update({f"ids {verdict.value}": 1, "operations on ids": len(ordered)})
        if verdict is Verdict.UNDECIDED:
            yield Violation("undecided", f"the search for an order of {self.key} reached its limit of states")
        elif verdict is Verdict.INVALID:
            yield Violation("order", f"no order of {self.key} explains {format_operations(ordered, longest)}")


def check_registers(record: Record) -> Iterator[Violation]:
    histories: dict[str, IdHistory] = {}

    def get_history(key: str) -> IdHistory:
        return histories.setdefault(key, IdHistory(record, key))

    for write in record.list_writes("register"):
        get_history(write.item["id"]).writes.append(write)
    for entry in filter(may_have_effect, record.list_entries("delete_by_query") + record.list_entries("delete_index")):
        for key in entry.get("ids", ()):
            get_history(key).deletions.append(entry)
    for read in record.list_entries("get"):
        if read["status"] in (200, 404) and read["freshness"]:
            found = {document[0] for document in read["documents"]}
            if found - set(read["ids"]):
                yield Violation("phantom", f"read {read['number']} of {read['ids']} shows {list(found)}")
            for key in read["ids"]:
                get_history(key).reads.append(read)
    for history in histories.values():
        yield from history.check_history()
