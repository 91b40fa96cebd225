#!/usr/bin/env python3
"""After a failover, a shard whose log has another type for a field than the catalog refuses every new field.

Promise: Dynamic rules follow OpenSearch, and a promoted follower accepts writes.
Steps: home is killed while it adds fields over a slow link, so that east has a document whose field its catalog lacks. East is promoted,
and another shard maps that field with another type. Documents that have only a new field are then sent to every shard.
Expected: 201 for each. Actual: 400 in the shard of home's document.
--control gives the field the same type in both regions. This case depends on timing.
"""
import os
import signal
import threading
import time

from _local_indices import IS_CONTROL, list_sources, wait_for_count

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

INDEX_COUNT = 8


def add_fields(port, index):
    """Ends at the first failure."""
    for number in range(900):
        if send_request(port, "PUT", f"/{index}/_doc/home", {f"value_{number}": 1}, timeout=5)[0] not in (200, 201):
            return


def find_unmapped_field(port, index):
    """Returns the field of home's document if the mapping lacks it, and otherwise None."""
    field = next(iter(call_api(port, "GET", f"/{index}/_doc/home")["_source"]), None)
    return None if field in call_api(port, "GET", f"/{index}/_mapping")[index]["mappings"].get("properties", {}) else field


def pause_with_unmapped_field(home_pid, east, indices):
    """Leaves home paused at a moment when it has sent a document but not its field. A single pause often misses that interval."""
    for attempt in range(40):
        os.kill(home_pid, signal.SIGSTOP)
        time.sleep(1.5)  # The link delivers what home has sent.
        if any(find_unmapped_field(east, index) for index in indices):
            return
        os.kill(home_pid, signal.SIGCONT)
        time.sleep(0.2 + 0.1 * (attempt % 8))


def check_new_fields(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    indices = [f"orders-{number}" for number in range(INDEX_COUNT)]
    for index in indices:
        call_api(home, "PUT", f"/{index}", {"settings": {"number_of_shards": 4}})
        call_api(home, "PUT", f"/{index}/_doc/home?refresh=true", {})
    wait_for_count(east, "orders-*", INDEX_COUNT)
    cluster.run_command("link", "home", "east", "--round-trip", "400ms", "--fail-rate", "0.2")
    for index in indices:
        threading.Thread(target=add_fields, args=(home, index), daemon=True).start()
    wait_until(lambda: any(len(field) > len("value_9") for source in list_sources(east, "orders-*") for field in source), 30,
               "east has ten new fields")
    home_pid = cluster.list_nodes("home")[0]["pid"]
    try:
        pause_with_unmapped_field(home_pid, east, indices)
    finally:
        os.kill(home_pid, signal.SIGKILL)
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 30, "east is writable")
    failures, unmapped_count = [], 0
    for index in indices:
        field = find_unmapped_field(east, index)
        if field is None:
            continue
        unmapped_count += 1
        # Home's shard refuses the other type, so the first document that is stored is in another shard.
        source = {field: 1 if IS_CONTROL else "east"}
        if not any(send_request(east, "PUT", f"/{index}/_doc/east-{number}", source)[0] == 201 for number in range(12)):
            raise RuntimeError(f"no shard of {index} accepted {source}")
        results = [send_request(east, "PUT", f"/{index}/_doc/{number}?timeout=10s", {f"field_{number}": number}) for number in range(12)]
        failures += [(status, response.get("error", {}).get("reason")) for status, response in results if status != 201]
    if not unmapped_count:
        raise RuntimeError("no document reached east before its field")
    return bool(failures), f"{len(failures)} of {12 * unmapped_count} documents with a new field were refused: {sorted(set(failures))[:2]}"


run_fault_scenario(check_new_fields, 2, 1)
