#!/usr/bin/env python3
"""After one automatic failover, complete searches miss an acknowledged document whose new field the successor has mapped to another type.

Promise: a read with a write's token includes that write (search.md), and outages alone cause no falsely complete read (failover.md).
Steps: cut home off. Home acknowledges a text in a new field, and finds the document by an `exists` query. The successor stores a number in
that field. Heal.
Expected: the same search with the write's token finds the document, or is refused until accept_loss, and health names the field. Actual: it gets 200 without it.
--control has the successor store a text too.
"""
from __future__ import annotations

from urllib.parse import quote

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge


def search_ids(port: int, token: str) -> tuple[int, list[str]]:
    status, response = send_request(port, "POST", f"/orders/_search?min_checkpoint={quote(token)}", {"query": {"exists": {"field": "weight"}}})
    return status, [hit["_id"] for hit in response.get("hits", {}).get("hits", [])]


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    token = call_api(home, "PUT", "/orders/_doc/tail", {"weight": "heavy"})["_checkpoint"]
    if search_ids(home, token) != (200, ["tail"]):
        raise RuntimeError("home does not find its own document")
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/later", {"weight": "light" if IS_CONTROL else 5})
    cluster.run_command("heal")
    wait_for_merge(leader)
    read_sources(leader, "orders")
    for port in (home, east, west):
        read_sources(port, "orders")
        status, ids = search_ids(port, token)
        freshness = call_api(port, "POST", "/orders/_count", {"query": {"exists": {"field": "weight"}}})["_freshness"]
        if "tail" not in ids and (status == 200 or not freshness["incomplete"]):
            return True, f"on port {port}, the search with the token of `tail` got {status} and {ids}, and one without it {freshness}"
    checks = [problem["check"] for problem in call_api(leader, "GET", "/_cluster/health").get("problems", [])]
    call_api(leader, "POST", "/_failover/accept_loss?unindexed_values=true")
    is_cleared = wait_until(lambda: all(search_ids(port, token)[0] == 200 for port in (home, east, west)), 60) is not None
    return (("unindexed_values" in checks) == IS_CONTROL or not is_cleared,
            f"the search with the token of `tail` got {status} and {ids}; health had {checks}; accept_loss ended the refusal: {is_cleared}")


run_case(run_scenario)
