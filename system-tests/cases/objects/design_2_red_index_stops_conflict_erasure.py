#!/usr/bin/env python3
"""While one index with a conflict entry is red, the conflict entries of deleted documents of all other indices stay readable.

Promise: "A delete also erases the document's conflict entries", and _erasure lists what may still hold the document (compaction.md).
Steps: two leaders each replace one document of `audit` and of `orders`, which gives two conflict entries. The node with the only copy of
`audit` loses its disk and returns, so `audit` is red and every node is up. Delete the document of `orders`, and send _forcemerge.
Expected: its conflict entry disappears within 40 s.
--control gives `audit` no conflict entry. It is red all the same.
"""
import json

from scenarios import IS_CONTROL, promote_region, read_sources, require_condition, run_case, wait_for_green, wait_for_merge

from common import Cluster, call_api, log_message, send_request, wait_until


def check_conflict_erasure(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/audit", {"settings": {"number_of_replicas": 0}})
    indices = ["orders"] if IS_CONTROL else ["orders", "audit"]
    for index in ("orders", "audit"):
        call_api(home, "PUT", f"/{index}/_doc/1", {"note": "shared"})
        wait_until(lambda: read_sources(east, index), 30, "east follows")
    cluster.run_command("partition", "home", "east")
    for index in indices:
        call_api(home, "PUT", f"/{index}/_doc/1", {"note": f"personal-{index}"})
    promote_region(east)
    for index in indices:
        call_api(east, "PUT", f"/{index}/_doc/1", {"note": "later"})
    cluster.run_command("heal")
    wait_for_merge(east)
    wait_for_green(east)
    require_condition(len(read_sources(east, "convoy-conflicts")) == len(indices), "each index has a conflict entry")
    holder = call_api(east, "GET", "/audit/_checkpoints")["copies"][0]["node"]
    call_api(east, "PUT", "/audit/_doc/2", {"note": "not uploaded"})
    cluster.run_command("kill", holder)
    cluster.erase_data(holder)
    cluster.run_command("start", holder)
    port = next(cluster.get_port(node["name"]) for node in cluster.list_nodes("east") if node["name"] != holder)
    wait_until(lambda: all(send_request(port, "GET", f"/_cluster/health/{target}")[1].get("number_of_nodes") == 3
                           and sum(copy.get("state", "").upper() == "STARTED" for copy in send_request(port, "GET", f"/_cat/shards/{target}?format=json")[1]
                                   if isinstance(copy, dict)) == 3 for target in ("orders", "convoy-conflicts")), 90, "the other indices have three copies")
    require_condition(send_request(port, "GET", "/audit/_doc/1", timeout=40)[0] != 200, "audit is unavailable")
    call_api(port, "DELETE", "/orders/_doc/1")

    def has_entry() -> bool:
        return "personal-orders" in json.dumps(call_api(port, "GET", "/convoy-conflicts/_search"))

    is_erased = wait_until(lambda: not has_entry(), 40) is not None
    wait_until(lambda: call_api(port, "POST", "/orders,convoy-conflicts/_forcemerge") and call_api(port, "POST", "/orders,convoy-conflicts/_flush")
               and not call_api(port, "GET", "/orders,convoy-conflicts/_erasure")["pending"], 30)
    report = call_api(port, "GET", "/orders,convoy-conflicts/_erasure")
    log_message(call_api(port, "GET", "/_cluster/health"))
    return not is_erased, f"a search still returns the deleted document's conflict entry: {has_entry()}; _erasure of both has pending: {report['pending']}"


run_case(check_conflict_erasure, region_count=2, node_count=3)
