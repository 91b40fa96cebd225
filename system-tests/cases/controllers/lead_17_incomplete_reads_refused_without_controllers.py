#!/usr/bin/env python3
"""Without a controller majority, searches that allow incomplete answers get 503 unless the URL has the literal allow_incomplete=true.

Promise: such a node still answers searches with allow_incomplete (controller.md).
Steps: kill two of three nodes. Send allow_incomplete without a value, on the header line of _msearch, and read the second page of a scroll.
Expected: 200 for each, and 503 for an _msearch or a scroll that has not allowed incomplete answers.
--control kills one node.
"""
import time

from scenarios import IS_CONTROL, require_condition, run_case, wait_for_green

from common import Cluster, call_api, send_request


def check_incomplete_reads(cluster: Cluster, home: int) -> tuple[bool, str]:
    for number in range(3):
        call_api(home, "PUT", f"/orders/_doc/{number}?refresh=true", {"n": number})
    wait_for_green(home)
    strict_scroll_id = call_api(home, "GET", "/orders/_search?scroll=2m&size=1")["_scroll_id"]
    for name in ("home-1",) if IS_CONTROL else ("home-1", "home-2"):
        cluster.run_command("kill", name)
    time.sleep(8)
    status, first_page = send_request(home, "GET", "/orders/_search?allow_incomplete=true&scroll=2m&size=1")
    require_condition(status == 200, "allow_incomplete=true is served")
    statuses = {
        "no value": send_request(home, "GET", "/orders/_search?allow_incomplete")[0],
        "_msearch": send_request(home, "POST", "/_msearch", '{"index":"orders","allow_incomplete":true}\n{}\n')[1].get("responses", [{}])[0].get("status", 503),
        "second page": send_request(home, "POST", "/_search/scroll", {"scroll_id": first_page["_scroll_id"], "scroll": "2m"})[0]}
    strict_statuses = set() if IS_CONTROL else {
        send_request(home, "POST", "/_msearch?allow_incomplete", '{"index":"orders"}\n{}\n{"index":"orders","allow_incomplete":false}\n{}\n')[0],
        send_request(home, "POST", "/_search/scroll", {"scroll_id": strict_scroll_id})[0]}
    return set(statuses.values()) != {200} or bool(strict_statuses - {503}), f"statuses: {statuses}; without allow_incomplete: {strict_statuses}"


run_case(check_incomplete_reads, region_count=1, node_count=3)
