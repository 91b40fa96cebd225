#!/usr/bin/env python3
"""Promise: a deleted document leaves every region's logs and store, and `_erasure` lists each shard that may still hold one.

Steps: cut the leader off, write a document there and flush. Promote the follower, and delete that id there. Heal the partition
and wait for the merge. Wait until `_erasure` reports `pending: false` in both regions, and search the files.
Expected: no file holds the document's value.
Actual: the former leader's write-ahead log still holds it.
--control deletes the document after the merge.
"""
import os

from _store_proxy import IS_CONTROL

from common import call_api, count_documents, is_reconciled, log_message, send_request, wait_until
from faults import run_fault_scenario

SECRET = "ZqKxVwJmRyTnPuLs"


def find_files(directory):
    paths = []
    for parent, _, names in os.walk(directory):
        for path in (os.path.join(parent, name) for name in names):
            try:
                with open(path, "rb") as file:
                    if SECRET.encode() in file.read():
                        paths.append(os.path.relpath(path, directory))
            except FileNotFoundError:
                pass
    return paths


def run_steps(cluster):
    home_port, east_port = cluster.get_port("home"), cluster.get_port("east")
    call_api(home_port, "PUT", "/people", {"settings": {"index.compaction.erasure_delay": "2s"},
                                           "mappings": {"properties": {"card": {"type": "keyword"}}}})
    call_api(home_port, "PUT", "/people/_doc/kept", {"card": "public"})
    wait_until(lambda: count_documents(east_port, "people", "max_staleness=1s")[1] == 1, 30, "east follows the index")
    cluster.run_command("partition", "home", "east")
    call_api(home_port, "PUT", "/people/_doc/erased", {"card": SECRET})
    call_api(home_port, "POST", "/people/_flush")
    call_api(east_port, "POST", "/_failover/promote")
    if not IS_CONTROL:
        log_message(send_request(east_port, "DELETE", "/people/_doc/erased", timeout=70))
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east_port), 60, "the tail is merged")
    if IS_CONTROL:
        call_api(east_port, "DELETE", "/people/_doc/erased")
    wait_until(lambda: count_documents(home_port, "people", "max_staleness=0")[1] == 1, 60, "home follows")
    for port in (east_port, home_port):
        wait_until(lambda: send_request(port, "GET", "/_erasure")[1].get("pending") is False, 60, "_erasure reports completion")  # noqa: B023
    paths = find_files(cluster.directory)
    log_message(paths)
    return bool(paths), f"{len(paths)} files hold the deleted document although _erasure reports pending=false in both regions"


run_fault_scenario(run_steps, 2, 1)
