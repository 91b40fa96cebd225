"""history-6: a min_checkpoint read answers 200 without the token's write once its index is adopted under another name.

Two leaders create the index orders with different shard counts. --control gives both the same shard count.
"""
import sys

from common import (
    call_api,
    is_reconciled,
    is_writable,
    log_message,
    send_request,
    wait_until,
)
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def read_with_token(cluster):
    home_port, *follower_ports = map(cluster.get_port, ("home", "east", "west"))
    wait_until(lambda: is_writable(home_port), 60, "home is writable")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("partition", "home", "west")
    call_api(home_port, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2}})
    token = call_api(home_port, "PUT", "/orders/_doc/1", {"status": "created"})["_checkpoint"]
    wait_until(lambda: any(map(is_writable, follower_ports)), 70, "a follower is writable")
    leader_port = next(filter(is_writable, follower_ports))
    call_api(leader_port, "PUT", "/orders/_doc/2", {"status": "created"})
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(leader_port)
               and send_request(leader_port, "GET", "/orders/_count?max_staleness=0")[0] == 200, 80, "the leader is complete")
    log_message(send_request(leader_port, "GET", "/_cat/indices?format=json&h=index,docs.count"))
    status, response = send_request(leader_port, "GET", f"/orders/_search?min_checkpoint={token}")
    ids = sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))
    return status == 200 and "1" not in ids, f"a search with the token of document 1 got {status} with the ids {ids}"


run_fault_scenario(read_with_token, 3, 1)
