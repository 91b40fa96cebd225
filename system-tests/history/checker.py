"""Searches, for each id, for an order of its operations that explains every response.

A write takes effect between its request and its response, or at any later time or never if its outcome is unknown. A read
takes effect between its response and the oldest time that its staleness allows, and after the writes of its token and those
that a `refresh` showed in its region. Outside the stable periods a former leader's tail may be outstanding, so a write's
result there says nothing about the former document. Reads that report `incomplete` are not checked.
"""
import collections
import dataclasses
import math
import re
from typing import Callable

MAX_SEARCH_STATES = 200_000
CLOCK_TOLERANCE_SECONDS = 0.002
NOT_STORED_STATUSES = (-1, 400, 403, 404, 409, 413, 429)
UNKNOWN_VALUE = "unknown"
# `index` is the backing index of an event, or None if it is unknown.
Document = collections.namedtuple("Document", "serial a b index", defaults=(None, None, None))


@dataclasses.dataclass
class Operation:
    entry: dict
    description: str
    start: float
    end: float
    # Returns the documents that can follow the given one. None is an absent document.
    apply: Callable
    is_read: bool = False
    is_optional: bool = False
    is_acknowledged: bool = False


def get_region(entry):
    return entry["node"].split("-")[0]


def find_stable_leader(periods, start, end):
    return next((period["leader"] for period in periods if period["start"] <= start and end <= period["end"]), None)


def create_write(entry, request, result, is_stable, is_group_stable):
    """Returns the operation of one bulk item, or None if it has no effect and reports nothing about the document."""
    action, status, error_type = request["action"], result["status"], result.get("error", {}).get("type")
    index, expected_serial = request["metadata"].get("_index"), request.get("expected_serial")
    is_unknown = status == 0 or status >= 500
    is_refused = error_type in ("version_conflict_engine_exception", "document_missing_exception")
    if error_type == "tail_outstanding_exception" or not (is_unknown or is_refused or "result" in result):
        return None
    # Beside an outstanding tail, a noop takes effect in the merge whether or not its response arrives.
    if is_unknown and action == "noop" and is_stable:
        return None

    def apply_to_visible(document, visible):
        is_allowed = (visible is not None and visible.serial in (expected_serial, UNKNOWN_VALUE) if expected_serial else
                      visible is None if action == "create" else visible is not None or action not in ("update", "noop"))
        if is_refused:
            if action == "create" and not is_stable and request["values"]["serial"] == 0:
                # The merge stores a replayed event again if the tail has deleted it.
                return [document or Document(0)]
            # A merge can give a version a new sequence number.
            return [document] if not is_allowed or (expected_serial and not is_group_stable) else []
        if not is_stable and action in ("update", "noop") and not expected_serial:
            # As in docs/tail-recovery.md: an event's update is a put of the version that its leader had, and an update outlives a delete.
            base = Document(UNKNOWN_VALUE, UNKNOWN_VALUE, UNKNOWN_VALUE) if index else visible or Document(None)
            return [base if action == "noop" else base._replace(**request["values"])]
        if not is_allowed and (is_stable or action != "create"):
            return []
        if not is_unknown and is_stable and (visible is None) != (result["result"] in ("created", "not_found")):
            return []
        if action == "noop" or (action == "delete" and visible is None):
            return [document]
        if action == "delete":
            return [None]
        if action in ("update", "upsert") and visible:
            return [visible._replace(**request["values"])]
        created = Document(**request["values"], index=result.get("_index") if is_group_stable and not is_unknown else None)
        # Either copy of an event that both leaders stored may remain.
        return [created, document] if visible and created.serial == 0 else [created]

    def apply(document):
        if not index or not document or document.index == index:
            return apply_to_visible(document, document)
        return apply_to_visible(document, None) + (apply_to_visible(document, document) if document.index is None else [])

    is_read = not is_unknown and is_stable and (is_refused or result["result"] in ("noop", "not_found"))
    version = [result.get(name) for name in ("_index", "_seq_no", "_primary_term")]
    description = f"{request} -> {status} {result.get('result') or error_type} {version}"
    return Operation(entry, description, entry["start"], math.inf if is_unknown else entry["end"], apply,
                     is_read, is_unknown, "result" in result)


def create_deletion(entry):
    status = entry["status"]
    if status in NOT_STORED_STATUSES:
        return None
    description = f"{status} deleted {entry['response'].get('deleted')}"
    if status == 200 and entry["response"].get("deleted") == 0:
        return Operation(entry, description, entry["start"], entry["end"], lambda document: [] if document else [None], is_read=True)
    return Operation(entry, description, entry["start"], entry["end"] if status == 200 else math.inf, lambda _: [None],
                     is_optional=status != 200)


def list_found_documents(entry):
    """Returns (id, values) pairs. The values of a count are None."""
    response = entry["response"]
    if entry["status"] == 404:
        return []
    if entry["kind"] == "count":
        return [(entry["keys"][0], None)] * response["count"]
    if entry["kind"] == "aggregation":
        return [(bucket["key"], tuple(bucket[name]["value"] for name in ("serial", "a", "b")))
                for bucket in response["aggregations"]["keys"]["buckets"] for _ in range(bucket["doc_count"])]
    hits = ([document for document in response["docs"] if document.get("found")] if entry["kind"] == "get" else
            [hit for page in (entry, *entry.get("pages", [])) for hit in page["response"]["hits"]["hits"]])
    return [(hit["_id"], tuple(hit["_source"].get(name) for name in ("serial", "a", "b"))) for hit in hits]


def create_reads(entry, leader, deletions, violations):
    """Returns the operations of a read by id, and adds the violations that the response shows by itself."""
    response = entry["response"]
    freshness = response.get("_freshness") or response.get("error", {}).get("_freshness")
    max_staleness = re.search(r"max_staleness=(\d+)(s?)", entry["path"])
    if entry.get("is_final") and entry["status"] != 200:
        violations.append(f"final read {entry['number']} got status {entry['status']}")
    if not freshness or any(page["status"] != 200 for page in entry.get("pages", [])):
        return {}
    if freshness.get("incomplete") and not max_staleness:
        return {}
    staleness_millis = freshness["staleness_ms"]
    if max_staleness:
        staleness_millis = min(staleness_millis, int(max_staleness[1]) * (1000 if max_staleness[2] else 1))
    if entry["path"].endswith("_mget?") and leader == get_region(entry):
        staleness_millis = 0
    pairs = list_found_documents(entry)
    found = dict(pairs)
    start = entry["start"] - staleness_millis / 1000 - CLOCK_TOLERANCE_SECONDS
    # Shards are read at different times, so one generation can show a deleted event and the next its replay.
    duplicates = [key for key, count in collections.Counter(key for key, _ in pairs).items() if count > 1 and not (
        entry["target"].startswith("ev")
        and any(start <= deletion["end"] and deletion["start"] <= entry["end"] for deletion in deletions[key]))]
    if duplicates or set(found) - set(entry["keys"]):
        violations.append(f"read {entry['number']} has duplicate or foreign ids: {pairs}")
    if "hits" in response and response["hits"]["total"]["value"] != len(pairs):
        violations.append(f"read {entry['number']} has {len(pairs)} hits and a total of {response['hits']['total']}")
    failed_keys = {item["_id"] for item in response.get("docs", [])
                   if "error" in item and item["error"]["type"] != "index_not_found_exception"}

    def create_read(key):
        def apply(document):
            is_match = (key in found) == bool(document) and all(
                expected in (actual, UNKNOWN_VALUE) for expected, actual in zip(document or (), found.get(key) or ()))
            return [document] if is_match else []
        return Operation(entry, f"{found.get(key, 'absent') or 'present'} staleness_ms {staleness_millis}",
                         start, entry["end"], apply, is_read=True)
    return {key: create_read(key) for key in entry["keys"] if key not in failed_keys}


def compute_predecessors(operations):
    """Returns, for each operation, the bit set of those that must precede it."""
    masks = []
    for position, operation in enumerate(operations):
        entry, mask = operation.entry, 0
        for other_position, other in enumerate(operations):
            if other.entry is entry:
                precedes = other_position < position
            else:
                precedes = other.end < operation.start or other.is_acknowledged and other.end < entry["start"] and (
                    other.entry["number"] == entry.get("token_entry")
                    or other.entry["has_refresh"] and get_region(other.entry) == get_region(entry))
            mask |= precedes << other_position
        masks.append(mask)
    return masks


def search_order(operations):
    """Returns ("valid" | "undecided" | "invalid", the bit set of the longest order that was found)."""
    predecessors = compute_predecessors(operations)
    required = sum(1 << position for position, operation in enumerate(operations) if not operation.is_optional)
    stack, visited, longest = [(0, None)], set(), 0
    while stack:
        done, document = state = stack.pop()
        if state in visited:
            continue
        visited.add(state)
        if done & required == required:
            return "valid", done
        if len(visited) > MAX_SEARCH_STATES:
            return "undecided", longest
        longest, successors = max(longest, done & required, key=lambda mask: bin(mask).count("1")), []
        for position, operation in enumerate(operations):
            if done >> position & 1 or predecessors[position] & required & ~done:
                continue
            # Optional predecessors that have not run by now never do.
            states = [(done | predecessors[position] | 1 << position, result) for result in operation.apply(document)
                      if not operation.is_optional or result != document]
            if states and operation.is_read and not predecessors[position] & ~done:
                # A read that fits changes nothing, so taking it first excludes no order.
                successors = states
                break
            successors = states + successors if operation.is_optional else successors + states
        stack += successors
    return "invalid", longest


def format_operations(key, operations, ordered):
    """Lists the operations around the first one that no order explains. `!` marks those outside the longest order."""
    first = min((operation for position, operation in enumerate(operations) if not ordered >> position & 1 and not operation.is_optional),
                key=lambda operation: operation.end)
    lines = [f"  {' ' if ordered >> position & 1 else '!'} {operation.entry['number']} {operation.entry['start']:.3f}.."
             f"{operation.entry['end']:.3f} {operation.entry['node']} {operation.entry['path'][:70]} {operation.description}"
             for position, operation in enumerate(operations) if operation.entry["start"] <= first.end]
    return "\n".join([f"no order of id {key} explains entry {first.entry['number']}:", *lines[-25:]])


def check_entries(entries, periods):
    """Returns (violations, counts). `periods` are those with one leader and no outstanding tail."""
    operations_by_key, violations, counts, group_starts = collections.defaultdict(list), [], collections.Counter(), {}
    group_ends, deletions = {}, collections.defaultdict(list)
    for entry in entries:
        for key in entry["keys"] if entry["kind"].startswith("delete") else [
                request["metadata"]["_id"] for request in entry.get("operations", []) if request["action"] == "delete"]:
            deletions[key].append(entry)
        if entry["kind"] == "write":
            group_starts[entry["group"]] = min(entry["start"], group_starts.get(entry["group"], math.inf))
            group_ends[entry["group"]] = max(entry["end"], group_ends.get(entry["group"], 0))
    for entry in entries:
        leader = find_stable_leader(periods, entry["start"], entry["end"])
        counts[f"{entry['kind']} {entry['status']}"] += 1
        results = [next(iter(item.values())) for item in entry["response"].get("items", [])]
        if any(answer["status"] == 500 for answer in (entry, *results, *entry.get("pages", []))):
            violations.append(f"entry {entry['number']} has status 500")
        if entry["kind"] == "write":
            is_group_stable = find_stable_leader(periods, group_starts[entry["group"]], group_ends[entry["group"]]) is not None
            pairs = [(request["metadata"]["_id"], create_write(entry, request, result, leader is not None, is_group_stable))
                     for request, result in zip(entry["operations"], results or [{"status": entry["status"]}] * len(entry["operations"]))]
        elif entry["kind"].startswith("delete"):
            pairs = [(key, create_deletion(entry)) for key in entry["keys"]]
        else:
            pairs = create_reads(entry, leader, deletions, violations).items()
        for key, operation in pairs:
            if operation:
                operations_by_key[key].append(operation)
    for key, operations in operations_by_key.items():
        verdict, ordered = search_order(operations)
        counts[f"ids {verdict}"] += 1
        counts["operations"] += len(operations)
        if verdict == "invalid":
            violations.append(format_operations(key, operations, ordered))
    return violations, counts
