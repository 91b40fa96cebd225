#!/usr/bin/env python3
"""At the catalog's memory budget, a document with a new field makes an isolated leader drop the last writes of an index that its successor keeps.

Promise: an index that one leader deleted and a later one wrote in stays "with all its documents" (catalog.md).
Steps: two regions, and indices fill home's catalog. Cut home off. Home acknowledges a document and the deletion of its index, and gets
documents with one new field each for another index. East is promoted and writes in the first index. Heal.
Expected: the index has all three documents, if need be because the new fields get 429.
--control sends those documents without new fields.
"""
import collections
import os

from scenarios import IS_CONTROL, promote_region, read_sources, require_condition, run_case, wait_for_merge

from common import Cluster, call_api, log_message, send_request, wait_until

os.environ["CONVOY_NODE_JAVA_OPTS"] += " -Xms256m -Xmx256m"


def fill_catalog(port: int) -> list[str]:
    """Returns the names of the indices that leave no room for another."""
    names = []
    for size in (400_000, 40_000, 4_000, 10):
        while (status := send_request(port, "PUT", f"/filler-{len(names)}", {"mappings": {"_meta": {"note": f"{len(names)}" + "x" * size}}})[0]) == 200:
            names.append(f"filler-{len(names)}")
    require_condition(status == 429, f"the catalog is full, but the status is {status}")
    return names


def check_retained_tail(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for index in ("orders", "invoices"):
        call_api(home, "PUT", f"/{index}/_doc/shared", {"n": 1})
    names = fill_catalog(home)
    log_message(len(names), "indices fill the catalog")
    wait_until(lambda: send_request(east, "GET", f"/{names[-1]}/_settings")[0] == 200 and read_sources(east, "orders"), 60, "east follows")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/tail", {"n": 2})
    call_api(home, "DELETE", "/orders")
    statuses: list[int] = []
    while len(statuses) < 150 and 429 not in statuses:
        statuses.append(send_request(home, "POST", "/invoices/_doc", {"n" if IS_CONTROL else f"field_{len(statuses)}": 2}, timeout=70)[0])
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/later", {"n": 3})
    cluster.run_command("heal")
    wait_for_merge(east)
    ids = [sorted(read_sources(port, "orders")) for port in (home, east)]
    return ids != [["later", "shared", "tail"]] * 2, f"the documents of the other index got {dict(collections.Counter(statuses))}; complete reads of orders have {ids}"


run_case(check_retained_tail, region_count=2)
