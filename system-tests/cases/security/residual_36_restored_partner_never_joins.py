"""A restored cluster with an index of its own never joins a leader that it reaches with a restricted certificate.

Promises: A follower mirrors every matching index. A joining cluster's data stays local. A min_checkpoint read holds the token's write.
Steps: the partner writes to an index of its own, gets mark_restored, writes again, and is told to follow home.
Expected: its own index keeps working, health names it as the obstacle, and the partner follows once it is deleted.
Actual: the setup gets 200, health is green, and it follows nothing.
--control leaves mark_restored out.
"""
from _partner import follow_home, run_partner_scenario
from _security import IS_CONTROL

from common import wait_until


def check_join(cluster, key):
    def send_to_partner(method, path, body=None):
        return cluster.send_request("partner", method, path, body, key)

    def has_join_problem() -> bool:
        problems = send_to_partner("GET", "/_cluster/health")[1].get("problems", [])
        return any(problem["check"] == "following" and "notes" in problem["reason"] for problem in problems)

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    cluster.call_api("partner", "PUT", "/notes/_doc/1", {"serial": 1}, key)
    if not IS_CONTROL:
        first_epoch = cluster.call_api("partner", "GET", "/_failover", authorization=key)["epoch"]
        cluster.call_api("partner", "POST", "/_failover/mark_restored", authorization=key)
        wait_until(lambda: send_to_partner("GET", "/_failover")[1].get("epoch", first_epoch) != first_epoch, 60, "the partner begins an epoch")
        cluster.call_api("partner", "POST", "/_failover/accept_loss", authorization=key)
    before = cluster.call_api("partner", "PUT", "/notes/_doc/1", {"serial": 2}, key)
    follow_home(cluster, key)
    is_reported = IS_CONTROL or wait_until(has_join_problem, 40) is not None
    write_status, after = send_to_partner("PUT", "/notes/_doc/1?timeout=20s", {"serial": 3})
    serials = [send_to_partner("GET", "/notes/_doc/1?min_checkpoint=" + write["_checkpoint"])[1].get("_source", {}).get("serial")
               for write in (before, after) if "_checkpoint" in write]
    if not IS_CONTROL:
        cluster.call_api("partner", "DELETE", "/notes", authorization=key)
    is_following = wait_until(lambda: send_to_partner("GET", "/orders/_doc/1")[0] == 200 and not has_join_problem(), 40) is not None
    return (not is_reported or not is_following or serials != [3, 3],
            f"health names the index: {is_reported}; the partner follows: {is_following}; "
            f"a write to its own index got {write_status}, and reads with its tokens returned {serials}")


run_partner_scenario(check_join)
