"""Each response is one that its request can get, whatever the other requests did."""
from __future__ import annotations

from collections.abc import Iterator

from record import CONFLICT, INVALID_NAME, MISSING, NO_INDEX, Record, Violation, Write, get_region, is_acknowledged, is_scroll_of_expired_generation

TRANSIENT_STATUSES = (-1, 0, 429, 503)


def is_status_expected(record: Record, write: Write) -> bool:
    entry, item, result = write
    status, error = result["status"], result.get("error")
    if item.get("is_invalid") and status in (200, 201, 400):
        return status == 400
    # These writes create no target. The rules of their id check that its document was absent.
    if entry.get("is_auto_created") and ((error in (NO_INDEX, INVALID_NAME) and "_index" in item) or (error == NO_INDEX and (
            item["action"] == "delete" or (item["action"] == "update" and record.list_windows(entry["start"], entry["end"]))))):
        return True
    if error == NO_INDEX:
        return any(deletion["start"] <= entry["end"] and entry["start"] <= record.get_effect_end(deletion)
                   for deletion in record.list_index_deletions(entry["target"]))
    return (status in (200, 201, *TRANSIENT_STATUSES) or (status, error) in ((409, CONFLICT), (404, MISSING))
            or (status == 404 and result.get("result") == "not_found") or (status == 400 and "may_be_refused" in item and "pars" in str(error)))


def check_write_responses(record: Record) -> Iterator[Violation]:
    for write in record.list_writes():
        entry, item, result = write
        record.counts[f"write items {result['status']}"] += 1
        if not is_status_expected(record, write):
            yield Violation("status", f"entry {entry['number']} to {entry['target']} at {entry['node']}: {item} got {result}")
        if is_acknowledged(result):
            if not entry.get("token"):
                yield Violation("token", f"entry {entry['number']} has no token, or another one in its header")
            if record.find_stable_leader(entry) not in (None, result.get("_forwarded_to", get_region(entry))):
                yield Violation("leader", f"entry {entry['number']} at {entry['node']} under the leader {record.find_stable_leader(entry)} got {result}")
    for entry in record.list_entries("write"):
        failed_ids = set()
        for item, result in zip(entry["items"], entry["results"]):
            if item.get("id") in failed_ids and result["status"] not in (429, 503):
                yield Violation("item_order", f"entry {entry['number']}: an item of {item['id']} got {result['status']} after a 429 or 503")
            if result["status"] in (429, 503) and "id" in item:
                failed_ids.add(item["id"])
    for entry in record.list_entries("server_error"):
        yield Violation("status", f"{entry['path']} at {entry['node']} got 500 {entry.get('error')} {entry.get('reason')}")


def check_read_responses(record: Record) -> Iterator[Violation]:
    for read in record.list_entries("read") + record.list_entries("get"):
        status, name = read["status"], f"read {read['number']} of {read['target']} at {read['node']}"
        record.counts[f"reads {status}"] += 1
        may_be_absent = read["workload"] == "recreated" or read.get("is_auto_created") or is_scroll_of_expired_generation(read)
        if status != 200 and (read.get("is_final") or status not in (504, *TRANSIENT_STATUSES) and not (status == 404 and may_be_absent)):
            yield Violation("status", f"{name} got {status} {read.get('error')} {read.get('reason')}")
        if status != 200:
            continue
        if not read["freshness"]:
            yield Violation("freshness", f"{name} has no _freshness")
        elif "max_staleness_ms" in read and read["freshness"].get("incomplete"):
            yield Violation("freshness", f"{name} with max_staleness got 200 while incomplete")
        if read["failed_shard_count"]:
            yield Violation("status", f"{name} got 200 with failed shards")
        for problem in read.get("page_problems", ()):
            yield Violation("scroll", f"{name}: {problem}")
        hit_count = len(read["serials" if read["kind"] == "read" else "documents"])
        if not read.get("is_unfinished") and read.get("total", hit_count) != hit_count:
            yield Violation("total", f"{name} has {hit_count} hits and the total {read['total']}")
