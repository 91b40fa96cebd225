"""While the leader is incomplete, a search of an index that only the former leader has gets a 404 that does not say so.

Promise: While the leader may lack acknowledged writes, every read reports _freshness.incomplete.
Steps: home is cut off, and acknowledges the first document of `orders`. East is promoted, and gets reads of `orders`.
Expected: _freshness.incomplete in each answer, as in the 404 of a get, or a 503. Actual: _search, _count and _pit answer a bare 404.
--control lets east follow the index before the partition.
"""
from _merge import IS_CONTROL, read_complete_hits, require_condition, run_case
from common import call_api, is_writable, send_request, wait_until


def check_reads(cluster, home, east):
    shared_index = "orders" if IS_CONTROL else "other"
    call_api(home, "PUT", f"/{shared_index}/_doc/shared", {})
    read_complete_hits(east, shared_index)
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/1", {})
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 40, "east is writable")
    require_condition(call_api(east, "GET", "/_failover")["incomplete"], "east is incomplete")
    results = {}
    for method, endpoint in (("GET", "_doc/1"), ("GET", "_search"), ("GET", "_count"), ("POST", "_pit?keep_alive=1s"),
                             ("GET", "_search?max_staleness=0&allow_incomplete=true")):
        status, response = send_request(east, method, f"/orders/{endpoint}")
        results[endpoint] = (status, {**response.get("error", {}), **response}.get("_freshness", {}).get("incomplete"))
    return any(status in (200, 404) and not is_incomplete for status, is_incomplete in results.values()), f"(status, incomplete): {results}"


run_case(check_reads, region_count=2)
