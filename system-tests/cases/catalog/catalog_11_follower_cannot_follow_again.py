"""Promise: a cluster that accepts an auto-follow pattern follows the leader.

Steps: without a group, leadership moves to east and back to home. East stops following (it deletes its patterns, unfollows
`orders` and deletes it), and is then given the auto-follow pattern again. Home takes 5 more documents.
Expected: east follows and has all 10 documents, or the pattern is refused.
Actual: the pattern gets 200, but east keeps leading itself and never receives an index.
--control omits the switchovers.
"""
from _catalog import IS_CONTROL, get_failover_state, promote_cluster, put_documents, run_case, wait_for_count, wait_for_merge

from common import call_api, count_documents, send_request, wait_until


def run_steps(cluster, home, east):
    put_documents(home, "orders", range(5), "home")
    wait_for_count(east, "orders", 5)
    if not IS_CONTROL:
        for port in (east, home):
            promote_cluster(port)
            wait_for_merge(port)
    wait_until(lambda: get_failover_state(east).get("leader") == "home", 30, "east follows home")
    for pattern in call_api(east, "GET", "/_ccr/auto_follow")["patterns"]:
        call_api(east, "DELETE", "/_ccr/auto_follow/" + pattern["name"])
    call_api(east, "POST", "/orders/_ccr/unfollow")
    call_api(east, "DELETE", "/orders")
    status = send_request(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*"]})[0]
    if 400 <= status < 500:
        return False, f"the pattern was refused with {status}"
    put_documents(home, "orders", range(5, 10), "home")
    seconds = wait_until(lambda: count_documents(east, "orders")[1] == 10, 25)
    state = get_failover_state(east)
    return seconds is None, (f"the pattern got {status}; east has leader={state['leader']}, writable={state['writable']}, and counts "
                             f"{count_documents(east, 'orders*', 'max_staleness=1s')} where home has 10 documents")


run_case(run_steps)
