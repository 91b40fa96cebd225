#!/usr/bin/env python3
"""A leader that returns from a volume snapshot answers complete reads without an acknowledged write while its object store is down.

Promise: a read with max_staleness includes every acknowledged write, or gets 503 (search.md).
Steps: save home's disk. Cut east off. Home acknowledges and uploads a second document. Home and its store die, and home returns from the
saved disk, without mark_restored. Heal. Read for 20 s, and then start the store.
Expected: 503, or both documents.
--control restarts home on its own disk.
"""
from scenarios import IS_CONTROL, read_sources, run_case

from common import Cluster, call_api, count_documents, is_writable, log_message, wait_until


def check_restored_reads(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: read_sources(east, "orders"), 30, "east follows")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    call_api(home, "POST", "/orders/_flush")
    cluster.run_command("kill", "home")
    cluster.run_command("kill", "east-0")
    cluster.run_command("heal")
    if not IS_CONTROL:
        cluster.restore_data("home")
    cluster.run_command("start", "east-0")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(home), 60, "home takes writes")
    answers = []
    wait_until(lambda: answers.append(count_documents(home, "orders", "max_staleness=0")[:2]), 20)
    cluster.run_command("start", "home-store")
    if IS_CONTROL:
        wait_until(lambda: count_documents(home, "orders", "max_staleness=0")[:2] == (200, 2), 60, "reads are complete once the store is back")
    else:
        log_message("seconds until reads are refused:", wait_until(lambda: count_documents(home, "orders", "max_staleness=0")[0] == 503, 40))
    wrong_count = answers.count((200, 1))
    return wrong_count > 0, f"{wrong_count} of {len(answers)} reads with max_staleness=0 got 200 without the second document"


run_case(check_restored_reads, region_count=2)
