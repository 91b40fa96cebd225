#!/usr/bin/env python3
"""Promise: a finished request keeps no reservation, and a healthy shard takes writes.

Steps: on four nodes, select an index with three copies and an index with one copy whose primaries share a node. Kill
both backups of the first; the controllers keep their majority. Send it bulks with timeout=200ms through the other
live node. Stop, and then write to the healthy index through that node for 40 s. The control kills one backup.
Expected: the healthy index stores the write.
Actual: it gets 429 from [forwarded_writes], which stays full although no request is in progress.
"""
import time

from _memory import (
    IS_CONTROL,
    check_survival,
    create_index,
    get_budget_bytes,
    list_placements,
    run_case,
    send_and_discard,
    wait_until_green,
    write_bulk,
)

from common import call_api, log_message, send_request, wait_until


def build_bulk(document_count):
    return (b'{"index":{}}\n{"data":"' + b"connection refused; " * 2500 + b'"}\n') * document_count


def run_scenario(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.routing.rebalance.enable": "none"}})
    for number in range(8):
        create_index(port, f"single-{number}", number_of_replicas=0)
    for number in range(12):
        create_index(port, f"replicated-{number}")
    wait_until_green(port)
    time.sleep(3)
    placements = list_placements(port)
    log_message(sorted({(primary, *backups) for primary, backups in placements.values()}))
    # home-3 is the only node that is no controller.
    blocked_index, healthy_index = next(
        (name, other) for name, (primary, backups) in placements.items() if "home-3" in backups and len(backups) == 2
        for other in placements if placements[other] == (primary, []))
    primary, backups = placements[blocked_index]
    port = cluster.get_port(next(node["name"] for node in cluster.list_nodes() if node["name"] not in [primary, *backups]))
    for index in (blocked_index, healthy_index):
        if not write_bulk(port, index, build_bulk(2)):
            raise RuntimeError(f"the first write to {index} failed")
    for backup in ["home-3"] if IS_CONTROL else backups:
        cluster.run_command("kill", backup)
    for document_count in [60] * 45 + [8] * 25 + [1] * 25:
        send_and_discard(port, "POST", f"/{blocked_index}/_bulk?timeout=200ms", build_bulk(document_count), 30)
    log_message("the last bulk has been answered")
    responses = []

    def write_probe():
        responses.append(send_request(port, "POST", f"/{healthy_index}/_doc?timeout=2s", {"data": "x" * 100_000}))
        return responses[-1][0] == 201

    is_refused = wait_until(write_probe, 40) is None
    used_bytes = get_budget_bytes(cluster.get_port(primary), "forwarded_writes")
    is_violated, summary = check_survival(cluster, f"the healthy index answered {responses[-1][0]} "
        f"{str(responses[-1][1].get('error', {}).get('reason', ''))[:160]}; [forwarded_writes] holds {used_bytes} bytes", 0)
    return is_violated or is_refused, summary


run_case(run_scenario, node_count=4)
