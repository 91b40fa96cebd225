"""Changes to a whole record. One raises IndexError if the record has no entry that it can change."""
from __future__ import annotations

import functools
from collections.abc import Iterator
from typing import Any, Callable, NamedTuple

from record import BUCKET_SECONDS, RETENTION_SECONDS, Entry, Record, Violation, Write, get_region, is_acknowledged
from rules import catalog, cluster, erasure, merges, responses, sets


class Plant(NamedTuple):
    """After `change_record`, `check` must report another violation of `rule`."""
    description: str
    check: Callable[[Record], Iterator[Violation]]
    rule: str
    change_record: Callable[[Record], Any]


def find_entry(record: Record, kind: str, predicate: Callable[[Entry], Any] = bool) -> Entry:
    matches = list(filter(predicate, record.list_entries(kind)))
    return matches[len(matches) // 2]


def find_final_read(record: Record, target: str) -> Entry:
    return find_entry(record, "read", lambda read: read.get("is_final") and read["target"] == target and len(read["serials"]) >= 3)


def find_scroll(record: Record) -> Entry:
    return find_entry(record, "read", lambda read: read["method"] == "scroll" and len(read["serials"]) > 7 and not read.get("is_unfinished")
                      and not read["freshness"].get("incomplete"))


def list_acknowledged_writes(record: Record, target: str, serials: list[int]) -> list[Write]:
    return [write for write in record.list_writes() if write.entry["target"] == target and is_acknowledged(write.result)
            and write.item["source"]["serial"] in serials]


def remove_document(target: str, record: Record) -> None:
    """Removes an acknowledged document that is not the last."""
    serials = find_final_read(record, target)["serials"]
    serials.remove(list_acknowledged_writes(record, target, sorted(serials)[:-1])[0].item["source"]["serial"])


def duplicate_event(record: Record) -> None:
    serials = find_final_read(record, "events")["serials"]
    serials.append(serials[0])


def refuse_stored_write(record: Record) -> None:
    find_entry(record, "write", lambda write: write["workload"] == "alias" and is_acknowledged(write["results"][0]))["results"][0] = {"status": 429}


def forbid_write(record: Record) -> None:
    find_entry(record, "write", lambda write: write["workload"] == "events")["results"][0] = {"status": 403, "error": "cluster_block_exception"}


def expire_event_early(record: Record) -> None:
    read = find_entry(record, "read", lambda read: read["target"] == "expiring" and read.get("max_staleness_ms") == 0 and read["serials"]
                      and not read.get("is_unfinished") and not record.list_windows(read["start"] - RETENTION_SECONDS, read["end"])
                      and read["end"] < read["bucket"] * BUCKET_SECONDS + RETENTION_SECONDS
                      and any(write.entry["end"] < read["start"] - 1 for write in list_acknowledged_writes(record, "expiring", read["serials"])))
    read["serials"].clear()


def repeat_hit_before_failed_page(record: Record) -> None:
    read = find_scroll(record)
    read.update(is_unfinished=True, serials=read["serials"] + read["serials"][:1])


def skip_scroll_page(record: Record) -> None:
    del find_scroll(record)["serials"][:7]


def find_deleted_document(record: Record) -> tuple[Entry, Entry]:
    """Returns the contents of a restored snapshot, and the source of a document in it whose write met no deletion or failover."""
    for contents in (entry for entry in record.list_entries("contents") if "deletion" in entry):
        deletions = record.list_index_deletions(contents["target"])
        for entry, item, _ in list_acknowledged_writes(record, contents["target"], contents["serials"]):
            if not record.list_windows(entry["start"], contents["end"]) and all(
                    record.get_effect_end(deletion) < entry["start"] or (entry["end"] < deletion["start"] and deletion["number"] >= contents["deletion"])
                    for deletion in deletions):
                return contents, item["source"]
    raise IndexError("no snapshot of a deleted index was restored")


def lose_deleted_document(record: Record) -> None:
    contents, source = find_deleted_document(record)
    contents["serials"].remove(source["serial"])


def revive_deleted_index(record: Record) -> None:
    contents, source = find_deleted_document(record)
    read = find_entry(record, "read", lambda read: read.get("is_final") and (read["target"], read["bucket"]) == (contents["target"], source["bucket"]))
    read["serials"].append(source["serial"])


def misroute_alias_writes(record: Record) -> None:
    find_entry(record, "alias", lambda change: change["status"] == 200 and change["index"] != catalog.FIRST_WRITE_INDEX)
    for write in record.list_writes("alias"):
        write.result["_index"] = catalog.FIRST_WRITE_INDEX


def revert_template(record: Record) -> None:
    first, second = ([change for change in record.list_entries("put_template") if change["status"] == 200][index] for index in (0, 1))
    find_entry(record, "get_template", lambda read: read["status"] == 200 and record.find_stable_leader(read) == get_region(read)
               and read["start"] > second["end"])["serial"] = first["serial"]


def reorder_backing_indices(record: Record) -> None:
    read = find_entry(record, "get_stream", lambda read: len(read["indices"]) > 1)
    record.list_entries("get_stream").append({**read, "indices": read["indices"][::-1]})


def add_acknowledgement(record: Record, region: str, time: float, workload: str = "probe") -> None:
    record.list_entries("write").append({"number": 0, "workload": workload, "node": f"{region}-0", "start": time, "end": time,
                                         "items": [{"action": "index"}], "results": [{"status": 200, "result": "updated"}]})


def acknowledge_on_former_leader(record: Record) -> None:
    window = find_entry(record, "window", lambda window: "first_heal" in window and window["fault"] != "forced_promotion")
    add_acknowledgement(record, window["leader"], window["first_heal"])


def add_unplanned_failover(record: Record, disrupted_regions: list[str]) -> float:
    """Appends an interval of 30 s in which `successor` replaces the leader. Returns the start of that interval."""
    last = record.barriers[-1]
    start = max(entry["end"] for entry in (last, *record.list_entries("write"))) + 1
    before = {**last, "start": start - 1, "end": start, "epoch": 1, "is_switchover": False, "disrupted_regions": []}
    record.barriers += [before, {**before, "start": start + 30, "end": start + 31, "leader": "successor", "epoch": 2, "disrupted_regions": disrupted_regions}]
    record.windows.append({"start": before["start"], "end": start + 31, "leader": last["leader"], "last_takeover": start + 30})
    return start


def acknowledge_after_unplanned_failover(record: Record) -> None:
    leader = record.barriers[-1]["leader"]
    start = add_unplanned_failover(record, [leader])
    add_acknowledgement(record, "successor", start + 20)
    add_acknowledgement(record, leader, start + 21)


def change_merged_document(record: Record) -> None:
    merged = find_entry(record, "merged")
    for documents in merged["regions"].values():
        documents[merged["ids"][0]] = {"a": 0}


def stop_writes(record: Record) -> None:
    record.list_entries("write").clear()


def stop_writes_in_partial_minute(record: Record) -> None:
    """Leaves a load of 110 s whose writes end after 10 s."""
    stop_writes(record)
    record.barriers[:] = [{"start": 0, "end": 1, "has_load": True}, {"start": 109, "end": 110, "has_load": True}]
    for _ in range(cluster.MIN_WRITES_PER_MINUTE):
        add_acknowledgement(record, "home", 10, "register")


def refuse_register_writes(record: Record) -> None:
    for write in record.list_writes("register"):
        write.result.clear()
        write.result["status"] = 503


PLANTS = [
    Plant("an unexpected 403", responses.check_write_responses, "status", forbid_write),
    Plant("a 500", responses.check_write_responses, "status", lambda record: record.list_entries("server_error").append({"path": "/", "node": "home-0"})),
    Plant("a final read fails", responses.check_read_responses, "status", lambda record: find_final_read(record, "events").update(status=503)),
    Plant("a scroll skips a page", responses.check_read_responses, "total", skip_scroll_page),
    Plant("a refused write is visible", sets.check_sets, "phantom", refuse_stored_write),
    Plant("a lost event", sets.check_sets, "missing", functools.partial(remove_document, "events")),
    Plant("a document is missing from its alias", sets.check_sets, "missing", functools.partial(remove_document, "current")),
    Plant("a gap in a shard's history", sets.check_sets, "gap", functools.partial(remove_document, "sequence")),
    Plant("a duplicate event", sets.check_sets, "duplicate", duplicate_event),
    Plant("retention deletes early", sets.check_sets, "missing", expire_event_early),
    Plant("a scroll with a failed page repeats a hit", sets.check_sets, "duplicate", repeat_hit_before_failed_page),
    Plant("a deleted index returns", sets.check_sets, "deleted_index", revive_deleted_index),
    Plant("a write is in no index of a re-created name", sets.check_deleted_documents, "undelete", lose_deleted_document),
    Plant("an alias write goes to a former write index", catalog.check_alias_writes, "alias", misroute_alias_writes),
    Plant("a template change is lost", catalog.check_templates, "template", revert_template),
    Plant("backing indices change their order", catalog.check_backing_indices, "backing_indices", reorder_backing_indices),
    Plant("equal checkpoints have different digests", cluster.check_copies, "digest", lambda record: find_entry(record, "digests")["copies"].extend(
        [[0, "index", 0, 0, "a"], [0, "index", 0, 0, "b"]])),
    Plant("a node gives another answer", cluster.check_copies, "answer", lambda record: find_entry(record, "answer").update(digest="")),
    Plant("two leaders acknowledge at once", cluster.check_leaders, "two_leaders", acknowledge_on_former_leader),
    Plant("two leaders acknowledge at once in an unplanned failover", cluster.check_leader_changes, "two_leaders", acknowledge_after_unplanned_failover),
    Plant("the leader changes without a fault", cluster.check_leader_changes, "leader_change", lambda record: add_unplanned_failover(record, [])),
    Plant("the leader changes after a fault of one follower", cluster.check_leader_changes, "leader_change",
          lambda record: add_unplanned_failover(record, ["follower"])),
    Plant("no write is acknowledged", cluster.check_write_counts, "idle", stop_writes),
    Plant("no write is acknowledged in the last partial minute", cluster.check_write_counts, "idle", stop_writes_in_partial_minute),
    Plant("only the writes of contended ids fail", cluster.check_write_counts, "idle_registers", refuse_register_writes),
    Plant("an erased marker stays in a file", erasure.check_erasure, "erasure", lambda record: find_entry(record, "erasure").update(remaining=["file:marker"])),
    Plant("a merge stores a wrong document", merges.check_merges, "merge", change_merged_document),
    Plant("conflict entries are missing", merges.check_merges, "conflict_entry",
          lambda record: find_entry(record, "merged", lambda merged: merged["conflicts"]).update(conflicts={})),
]
