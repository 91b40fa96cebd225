"""The leader of a group answers complete reads beside a member that lacks the group and was promoted without a vote.

Promise: While the leader may lack acknowledged writes, every read reports incomplete, and max_staleness gets 503.
Steps: three regions, of which only home and east have the group. Cut west off, promote it, and put document 2 there (201). Read on home.
Then accept the loss of west, and read again.
Expected: document 2, or 503. After accept_loss, 200 that names west. Actual: 200 without the document.
--control puts the group on no cluster.
"""
from _journal import IS_CONTROL, list_ids, promote_region, remove_group

from common import Cluster, call_api, wait_until
from faults import run_fault_scenario


def check_read_beside_member(cluster: Cluster) -> tuple[bool, str]:
    home, east, west = remove_group(cluster)
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: all(list_ids(port, "orders")[1] == ["1"] for port in (home, east, west)), 60, "all regions are complete")
    if not IS_CONTROL:
        for port in (home, east):
            call_api(port, "PUT", "/_failover/group", {"clusters": ["home", "east", "west"]})
        wait_until(lambda: call_api(east, "GET", "/_failover")["automatic_failover"] and list_ids(home, "orders")[0] == 200,
                   60, "home is complete in its group")
    cluster.run_command("partition", "west", "home")
    cluster.run_command("partition", "west", "east")
    promote_region(west)
    call_api(west, "PUT", "/orders/_doc/2", {"serial": 2})
    status, ids, detail = list_ids(home, "orders", "max_staleness=0")
    if status == 200:
        return True, f"the fresh read on home got ids {ids}: {detail}"
    call_api(home, "POST", "/_failover/accept_loss")
    wait_until(lambda: all(list_ids(port, "orders")[0] == 200 for port in (home, east)), 60, "reads are complete after accept_loss")
    excluded_members = [list_ids(port, "orders", "")[2].get("excluded_members") for port in (home, east)]
    return excluded_members != [["west"]] * 2, f"the fresh read got {status}, and after accept_loss reads name {excluded_members}"


run_fault_scenario(check_read_beside_member, 3, 1)
