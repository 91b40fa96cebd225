"""accept_loss on the leader makes a follower with a restricted certificate discard the only copy of acknowledged writes.

Promise: No cluster discards an acknowledged write that no other cluster is known to hold.
Steps: kill east. Home acknowledges a write in an existing index and one in a new index, which the partner copies. Kill home, promote east,
accept the loss there, and write to east.
Expected: the partner still returns both writes, and its health names the index that the leader lacks. Actual: both are gone.
--control leaves accept_loss out.
"""
from _partner import follow_home, run_partner_scenario
from _security import IS_CONTROL

from common import wait_until

LOST_PATHS = ("/orders/_doc/2", "/orders-new/_doc/2")


def check_writes(cluster, key: str) -> tuple[bool, str]:
    def has_document(region: str, path: str) -> bool:
        return cluster.send_request(region, "GET", path, authorization=key if region == "partner" else None)[0] == 200

    def list_missing_paths() -> list[str]:
        return [path for path in LOST_PATHS if not has_document("partner", path)]

    follow_home(cluster, key)
    for path in ("/orders/_doc/1", "/orders-sync/_doc/1"):
        cluster.call_api("home", "PUT", path, {"serial": 1})
        wait_until(lambda path=path: has_document("east", path) and has_document("partner", path), 40, f"the followers have {path}")
    cluster.run_command("kill", "east-0")
    for path in LOST_PATHS:
        cluster.call_api("home", "PUT", path, {"serial": 2})
    wait_until(lambda: not list_missing_paths(), 40, "the partner has every write")
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "east-0")
    wait_until(lambda: cluster.send_request("east", "POST", "/_failover/promote")[0] == 200, 60, "east is promoted")
    if not IS_CONTROL:
        cluster.call_api("east", "POST", "/_failover/accept_loss")
    for path in ("/orders/_doc/3", "/orders-sync/_doc/3"):
        cluster.call_api("east", "PUT", path, {"serial": 3})
    wait_until(lambda: has_document("partner", "/orders-sync/_doc/3"), 40, "the partner follows east")

    wait_until(lambda: len(list_missing_paths()) == len(LOST_PATHS), 20)
    missing_paths = list_missing_paths()
    problems = cluster.call_api("partner", "GET", "/_cluster/health", authorization=key).get("problems", [])
    is_reported = any(problem["check"] == "following" and "orders-new" in problem["reason"] for problem in problems)
    return bool(missing_paths) or is_reported == IS_CONTROL, f"the partner lacks {missing_paths}; health reports the index: {is_reported}"


run_partner_scenario(check_writes)
