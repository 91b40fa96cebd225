"""A former leader that is cut off answers 400 or 403 from its outdated aliases, and shippers discard the events.

Promise: In a cluster that has lost its write lease, writes get 503. The leader resolves an alias.
Steps: cut home off until east leads. On east, move one alias from a stream to a plain index, and another to a member on which a key
has the write privilege. Write through both aliases in both regions.
Expected: home answers 503 to the writes that east accepts. Actual: 400 "only write ops with an op_type of create", and 403.
--control moves the aliases before the partition.
"""
from _security import SecuredCluster, run_secured_scenario
from common import log_message, wait_until
from scenarios import IS_CONTROL, isolate_region

OLD_MEMBERS_BY_ALIAS = {"scans": "ev-scans", "orders": "legacy"}
NEW_MEMBER = "orders-2"


def move_aliases(cluster: SecuredCluster, region: str) -> None:
    actions = [{"remove": {"index": member, "alias": alias}} for alias, member in OLD_MEMBERS_BY_ALIAS.items()]
    actions += [{"add": {"index": NEW_MEMBER, "alias": alias}} for alias in OLD_MEMBERS_BY_ALIAS]
    cluster.call_api(region, "POST", "/_aliases", {"actions": actions})


def check_isolated_leader(cluster: SecuredCluster) -> tuple[bool, str]:
    cluster.call_api("home", "PUT", "/_index_template/events", {"index_patterns": ["ev-*"], "data_stream": {}})
    for path in ("/_data_stream/ev-scans", "/legacy", f"/{NEW_MEMBER}"):
        cluster.call_api("home", "PUT", path)
    for alias, member in OLD_MEMBERS_BY_ALIAS.items():
        cluster.call_api("home", "PUT", f"/{member}/_alias/{alias}")
    key = cluster.call_api("home", "POST", "/_security/api_key", {
        "name": "shipper", "indices": [{"names": ["orders*", "scans", "ev-*"], "privileges": ["write"]}]})
    authorization = "ApiKey " + key["encoded"]
    if IS_CONTROL:
        move_aliases(cluster, "home")

    isolate_region(cluster, "home")
    wait_until(lambda: cluster.is_writable("east") or cluster.is_writable("west"), 120, "a successor is writable")
    successor = "east" if cluster.is_writable("east") else "west"
    if not IS_CONTROL:
        move_aliases(cluster, successor)

    statuses_by_alias = {}
    for alias in OLD_MEMBERS_BY_ALIAS:
        request = ("PUT", f"/{alias}/_doc/{alias}?timeout=20s", {"depot": "Bergen"}, authorization)
        cluster.call_api(successor, *request)
        statuses_by_alias[alias], response = cluster.send_request("home", *request)
        log_message(alias, "on home:", statuses_by_alias[alias], response.get("error", {}).get("reason"))
    is_violated = any(400 <= status < 500 for status in statuses_by_alias.values())
    return is_violated, f"writes that {successor} accepts get {statuses_by_alias} from home"


run_secured_scenario(check_isolated_leader)
