#!/usr/bin/env python3
"""After one outage in a group, a complete read lacks an acknowledged write, because its index got a recovered name.

Promise: outages alone, within a group, cause no falsely complete read (failover.md).
Steps: home is cut off, creates `orders` with two shards, and acknowledges a document. The successor's first write creates `orders` with one. Heal.
Expected: a read of `orders` with max_staleness=0 has both documents, or is refused.
--control creates home's index with one shard.
"""
from scenarios import IS_CONTROL, isolate_region, run_case, wait_for_leader, wait_for_merge

from common import Cluster, call_api, send_request


def check_name_collision(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2}})
    token = call_api(home, "PUT", "/orders/_doc/first", {"n": 1})["_checkpoint"]
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/second", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(leader)
    token_status = send_request(leader, "GET", f"/orders/_search?min_checkpoint={token}")[0]
    status, response = send_request(leader, "GET", "/orders/_search?max_staleness=0")
    ids = sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))
    names = [row["index"] for row in call_api(leader, "GET", "/_cat/indices?format=json")]
    health = call_api(leader, "GET", "/_cluster/health")["status"]
    return (status == 200 and ids != ["first", "second"],
            f"a complete read got {status} with {ids}, and one with the token of `first` {token_status}; indices {names}; health {health}")


run_case(check_name_collision)
