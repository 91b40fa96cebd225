"""An acknowledged change of an index setting is lost with the leader, because a member that skips the index counted as its holder.

Promise: In a group, a change of an index setting is acknowledged once a majority of the clusters holds it.
Steps: three regions without a group, of which east follows only `ev-*`. Create `orders`, and put the group on home and west.
Cut west off from home, and change the setting on home. Kill home, put the group on east, and accept the loss of home.
Expected: the change gets 503, or the next leader has it. Actual: it gets 200, and the next leader has the former value.
--control puts the group on east before the change.
"""
import sys

from common import call_api, count_documents, is_writable, run_scenario, send_request, wait_until

GROUP = {"clusters": ["home", "east", "west"]}
SETTING, VALUE = "index.max_result_window", "12345"


def check_setting(cluster):
    home, east, west = ports = [cluster.get_port(region) for region in GROUP["clusters"]]
    is_control = "--control" in sys.argv
    for port in ports:
        call_api(port, "DELETE", "/_failover/group")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    for port in ports if is_control else (home, west):
        call_api(port, "PUT", "/_failover/group", GROUP)
    for port in ports if is_control else (home, west):
        wait_until(lambda port=port: count_documents(port, "orders", "allow_incomplete=true")[1] == 1, 60, f"port {port} serves orders")
    wait_until(lambda: is_writable(home) and call_api(west, "GET", "/_failover")["automatic_failover"], 60, "home leads the group")
    cluster.run_command("partition", "home", "west")
    status = send_request(home, "PUT", "/orders/_settings", {SETTING: VALUE}, timeout=40)[0]
    cluster.run_command("kill", "home")
    call_api(east, "PUT", "/_failover/group", GROUP)
    wait_until(lambda: is_writable(east) or is_writable(west), 90, "another region leads")
    leader = east if is_writable(east) else west
    call_api(leader, "POST", "/_failover/accept_loss")
    wait_until(lambda: count_documents(leader, "orders", "max_staleness=0")[1] == 1, 60, "the next leader serves orders")
    value = call_api(leader, "GET", "/orders/_settings?flat_settings=true")["orders"]["settings"].get(SETTING)
    return status == 200 and value != VALUE, f"the change of {SETTING} to {VALUE} got {status}, and the next leader has {value}"


run_scenario(check_setting)
