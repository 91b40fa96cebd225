"""The pages of a point in time report a staleness below the age of a write that they lack.

Promise: staleness_ms bounds the age of the writes that an answer lacks, over the catalog and every shard of the target.
Steps: east follows `orders-a`, but not `orders-b`, whose document is 20 s old. East is cut off for a moment, its pattern is widened to
`orders-*`, and a point in time is opened on it. After the link has returned, a page is read.
Expected: the unbounded staleness that the opening reported. Actual: a few seconds, and no document of `orders-b`.
--control opens the point in time after the link has returned.
"""
import sys
import time

from common import call_api, count_documents, run_scenario, wait_until

IS_CONTROL = "--control" in sys.argv


def check_staleness(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    path = "/_ccr/auto_follow/" + call_api(east, "GET", "/_ccr/auto_follow")["patterns"][0]["name"]
    call_api(east, "PUT", path, {"remote_cluster": "home", "leader_index_patterns": ["orders-a"]})
    for index in ("orders-b", "orders-a"):
        call_api(home, "PUT", f"/{index}/_doc/1", {})
    write_time = time.monotonic()
    time.sleep(20)
    wait_until(lambda: count_documents(east, "orders-*", "max_staleness=0")[:2] == (200, 1), 30, "east has only orders-a")
    cluster.run_command("partition", "home", "east")
    call_api(east, "PUT", path, {"remote_cluster": "home", "leader_index_patterns": ["orders-*"]})
    opened = call_api(east, "POST", "/orders-*/_pit?keep_alive=2m")
    cluster.run_command("heal")
    wait_until(lambda: count_documents(east, "orders-*", "max_staleness=0")[:2] == (200, 2), 40, "east has both indices")
    if IS_CONTROL:
        opened = call_api(east, "POST", "/orders-*/_pit?keep_alive=2m")
    age_millis = round(1000 * (time.monotonic() - write_time))
    page = call_api(east, "POST", "/_search", {"pit": {"id": opened["id"]}})
    hit_count = len(page["hits"]["hits"])
    return hit_count < 2 and page["_freshness"]["staleness_ms"] < age_millis, (
        f"the page has {hit_count} of 2 documents, which are {age_millis} ms old, and {page['_freshness']}; the opening had {opened['_freshness']}")


run_scenario(check_staleness, region_count=2)
