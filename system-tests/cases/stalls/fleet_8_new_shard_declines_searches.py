"""After a rollover, every copy of a follower's new shard declines searches if the follower's catalog is over 1 s stale.

Each search then asks all zones and starts over. --control leaves the round trip to the leader short.
"""
import sys
import urllib.request

from common import Cluster, call_api, count_documents, run_scenario, wait_until, write_events

IS_CONTROL = "--control" in sys.argv
SEARCH_COUNT = 20


def count_failovers(port: int) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=30) as response:
        lines = response.read().decode().splitlines()
    return round(sum(float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith("convoy_read_failovers_total")))


def is_fresh(port: int) -> bool:
    return count_documents(port, "events", "max_staleness=900ms")[:2] == (200, 1)


def check_rollover(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/_index_template/events", {"index_patterns": ["events"], "data_stream": {}})
    wait_until(lambda: write_events(home, "events", [1], use_ids=True) or is_fresh(east), 60, "home stores an event")
    wait_until(lambda: is_fresh(east), 60, "east has a fresh copy")
    if not IS_CONTROL:
        cluster.run_command("link", "home", "east", "--round-trip", "1500ms")
        wait_until(lambda: (call_api(east, "GET", "/events/_search")["_freshness"].get("staleness_ms") or 0) > 1500, 60, "east lags")
    call_api(home, "POST", "/events/_rollover")
    wait_until(lambda: call_api(east, "GET", "/events/_search")["_shards"]["total"] == 2, 60, "east has the new shard")
    initial_count = count_failovers(east)
    for _ in range(SEARCH_COUNT):
        call_api(east, "GET", "/events/_search")
    failover_count = count_failovers(east) - initial_count
    return failover_count >= SEARCH_COUNT, f"{SEARCH_COUNT} searches of a new shard failed over {failover_count} times"


run_scenario(check_rollover, region_count=2, node_count=3)
