"""history-7: a point in time that matched no index reports the staleness of the current catalog, not that of its snapshot.

--control creates the index before the point in time is opened.
"""
import sys
import time

from common import call_api, is_writable, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def search_point_in_time(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    if IS_CONTROL:
        call_api(port, "PUT", "/orders-1")
    point_in_time = call_api(port, "POST", "/orders-*/_pit?keep_alive=1m&max_staleness=0")["id"]
    call_api(port, "PUT", "/orders-1/_doc/1", {"status": "created"})
    acknowledged_at = time.monotonic()
    time.sleep(5)
    age_millis = round((time.monotonic() - acknowledged_at) * 1000)
    response = call_api(port, "POST", "/_search", {"pit": {"id": point_in_time}})
    hit_count, staleness_millis = len(response["hits"]["hits"]), response["_freshness"]["staleness_ms"]
    return (hit_count == 0 and staleness_millis < age_millis,
            f"the page has {hit_count} hits and staleness_ms {staleness_millis}; the write is {age_millis} ms old")


run_fault_scenario(search_point_in_time, 1, 1)
