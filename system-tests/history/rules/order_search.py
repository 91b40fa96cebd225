"""Searches for one order of an id's operations that explains every response."""
from __future__ import annotations

import enum
from collections.abc import Hashable
from typing import Callable, NamedTuple

from record import Entry

MAX_SEARCH_STATES = 300_000


class Verdict(enum.Enum):
    VALID = "valid"
    INVALID = "invalid"
    UNDECIDED = "undecided"


class Operation(NamedTuple):
    """Takes effect between `start` and `end`. `apply` returns the states that can follow a state, and none if the response excludes it."""
    entry: Entry
    description: str
    start: float
    end: float
    apply: Callable[..., list]
    # It changes no state.
    is_read: bool = False
    # Its outcome is unknown, so it may never take effect.
    is_optional: bool = False


def search_order(operations: list[Operation], is_before: Callable[[Operation, Operation], bool], initial_state: Hashable) -> tuple[Verdict, int]:
    """Returns the verdict and the bit set of the longest order. `is_before` adds to the order of the times and of a bulk's items."""
    predecessors = [sum(1 << other_index for other_index, other in enumerate(operations)
                        if (other_index < index if other.entry is operation.entry else other.end < operation.start or is_before(other, operation)))
                    for index, operation in enumerate(operations)]
    required = sum(1 << index for index, operation in enumerate(operations) if not operation.is_optional)
    stack, visited, longest = [(0, initial_state)], set(), 0
    while stack:
        done, state = key = stack.pop()
        if key in visited:
            continue
        visited.add(key)
        if done & required == required:
            return Verdict.VALID, done
        if len(visited) > MAX_SEARCH_STATES:
            return Verdict.UNDECIDED, longest
        longest, successors = max(longest, done & required, key=lambda mask: bin(mask).count("1")), []
        for index, operation in enumerate(operations):
            if done >> index & 1 or predecessors[index] & required & ~done:
                continue
            # Optional predecessors that have not run by now never do.
            results = [(done | predecessors[index] | 1 << index, result) for result in operation.apply(state)
                       if not operation.is_optional or result != state]
            if results and operation.is_read and not predecessors[index] & ~done:
                # A read that fits changes nothing, so taking it first excludes no order.
                successors = results
                break
            successors = results + successors if operation.is_optional else successors + results
        stack += successors
    return Verdict.INVALID, longest


def format_operations(operations: list[Operation], ordered: int) -> str:
    """Lists the operations up to the first one that no order explains. `!` marks those outside the bit set `ordered`."""
    first = min((operation for index, operation in enumerate(operations) if not ordered >> index & 1 and not operation.is_optional),
                key=lambda operation: operation.end)
    lines = [f"  {' ' if ordered >> index & 1 else '!'} {operation.entry['number']} {operation.entry['start']:.2f}..{operation.entry['end']:.2f} "
             f"{operation.entry['node']} {operation.description}" for index, operation in enumerate(operations) if operation.entry["start"] <= first.end]
    return "\n".join([f"entry {first.entry['number']} of {first.entry['target']}:", *lines[-25:]])
