"""Tests the checker: it must report each error of `plants`, and accept each control."""
from __future__ import annotations

import collections
import functools
import itertools
import pickle
from collections.abc import Iterator
from unittest import mock

from plants.groups import GROUP_PLANTS, allow_stale_read, find_final_write, list_groups
from plants.histories import HISTORIES, create_entries
from plants.records import PLANTS
from record import Entry, Record
from rules import order_search
from rules.registers import check_registers

GROUP_COUNT = 20
# A description, and whether the checker was right, or None if the record offers no place for the error.
Trial = tuple[str, "bool | None"]


def list_register_rules(entries: list[Entry]) -> set[str]:
    return {violation.rule for violation in check_registers(Record(entries))}


def try_histories() -> Iterator[Trial]:
    for history in HISTORIES:
        yield history.description, list_register_rules(create_entries(history)) == {history.rule} - {""}
    with mock.patch.object(order_search, "MAX_SEARCH_STATES", 1):
        yield "an undecided id", list_register_rules(create_entries(HISTORIES[0])) == {"undecided"}


def try_groups(record: Record) -> Iterator[Trial]:
    groups = [pickle.dumps(group) for group in itertools.islice((group for group in list_groups(record) if find_final_write(Record(group))), GROUP_COUNT)]
    for plant_error in GROUP_PLANTS:
        rejected_count = 0
        for entries in map(pickle.loads, groups):
            plant_error(*find_final_write(Record(entries)))
            rejected_count += bool(list_register_rules(entries))
        expected_count = 0 if plant_error is allow_stale_read else len(groups)
        yield f"{plant_error.__name__}: rejected {rejected_count} of {len(groups)}", rejected_count == expected_count if groups else None


def try_records(entries: list[Entry]) -> Iterator[Trial]:
    pickled_entries = pickle.dumps(entries)
    list_baseline = functools.cache(lambda check: set(check(Record(entries))))
    for plant in PLANTS:
        record = Record(pickle.loads(pickled_entries))
        try:
            plant.change_record(record)
        except IndexError:
            yield plant.description, None
        else:
            baseline = list_baseline(plant.check)
            yield plant.description, any(violation.rule == plant.rule and violation not in baseline for violation in plant.check(record))


def check_planted_errors(entries: list[Entry]) -> int:
    """Returns the number of wrong verdicts."""
    verdicts: collections.Counter[str] = collections.Counter()
    for description, is_correct in itertools.chain(try_histories(), try_groups(Record(entries)), try_records(entries)):
        verdict = {True: "as expected", False: "MISSED", None: "not applicable"}[is_correct]
        verdicts[verdict] += 1
        print(f"{verdict}: {description}", flush=True)
    print("planted errors:", dict(verdicts))
    return verdicts["MISSED"]
