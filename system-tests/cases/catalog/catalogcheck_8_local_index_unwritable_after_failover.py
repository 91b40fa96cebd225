"""A follower's local index takes no writes after another follower has been promoted.

Promise: Without a group, a follower's own indices stay local and writable.
Steps: without a group, west has a local index. Home is killed and east is promoted. West follows east, and gets a write to its index.
Expected: 201. Actual: 503, because the shard has no primary that may write.
--control omits the promotion.
"""
from _unfollowed import IS_CONTROL, put_documents, wait_for_count

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def check_write(cluster):
    home, east, west = (cluster.get_port(region) for region in ("home", "east", "west"))
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    call_api(west, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(west, "ev-sync", 1)
    put_documents(west, "audit", [0], "west")
    cluster.run_command("kill", "home")
    if not IS_CONTROL:
        call_api(east, "POST", "/_failover/promote")
        wait_until(lambda: send_request(west, "GET", "/_failover")[1].get("leader") == "east", 30, "west follows east")
    status, response = send_request(west, "PUT", "/audit/_doc/1?timeout=15s", {"marker": "west:1"}, timeout=30)
    return status != 201, f"the write to west's local index got {status}: {response.get('error', {}).get('reason')}"


run_fault_scenario(check_write, 3, 1)
