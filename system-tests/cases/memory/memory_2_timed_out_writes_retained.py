#!/usr/bin/env python3
"""Promise: a write without a majority times out, keeps no memory and does not end the process.

Steps: on four nodes, kill both backups of a shard; the controllers keep their majority. Send its primary's node up to
60 bulks of 30 MB of repetitive text, one at a time, with timeout=200ms. The control kills one backup, so the shard keeps its majority.
Expected: each bulk fails with 503 or 429, and the node keeps running.
Actual: the node retains every body outside its budgets and exits with OutOfMemoryError.
"""
import time

from _memory import (
    IS_CONTROL,
    check_survival,
    count_heap_errors,
    create_index,
    get_budget_bytes,
    list_placements,
    run_case,
    send_and_discard,
    wait_until_green,
)

from common import call_api, log_message


def run_scenario(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.routing.rebalance.enable": "none"}})
    for number in range(12):
        create_index(port, f"logs-{number}")
    wait_until_green(port)
    time.sleep(3)
    # home-3 is the only node that is no controller.
    index, (primary, backups) = next(
        (name, placement) for name, placement in list_placements(port).items() if "home-3" in placement[1] and len(placement[1]) == 2)
    port = cluster.get_port(primary)
    call_api(port, "POST", f"/{index}/_doc", {"data": "first"})
    for backup in backups[:1] if IS_CONTROL else backups:
        cluster.run_command("kill", backup)
    body = (b'{"index":{}}\n{"data":"' + b"connection refused; " * 5000 + b'"}\n') * 300
    statuses, used_bytes = [], None
    deadline = time.monotonic() + 140
    while len(statuses) < 60 and time.monotonic() < deadline and not count_heap_errors(cluster):
        used_bytes = get_budget_bytes(port, "requests")
        status, _, prefix = send_and_discard(port, "POST", f"/{index}/_bulk?timeout=200ms", body, 30)
        statuses.append(status)
        if len(statuses) % 10 == 1:
            log_message(len(statuses), status, prefix)
    return check_survival(cluster, f"{len(statuses)} bulks of 30 MB sent, [requests] held {used_bytes} bytes before the last", statuses=statuses)


run_case(run_scenario, node_count=4)
