"""An elected leader resolves the targets of a catalog request before it has merged the acknowledged changes of a majority.

Promises: In a group, changes to aliases, templates and keys are acknowledged once a majority holds them, and an elected leader merges them
before it takes writes. A catalog request changes all its targets or none.
Steps: three regions in a group, with a round trip of 300 ms between east and west. Cut east off from home. Move the alias current from
orders-1 to orders-2, and create a key and a template (200 each). Kill home. Once east reports itself as the leader, move the alias from
orders-* to orders-3, revoke the key, and delete the templates draft-*.
Expected: each request takes effect, or gets 503. Actual: the move gets 200 and the alias has two targets, the revocation gets 404 and the
key stays valid, and the deletion gets 200 and the template stays.
--control sends the three requests once east is writable.
This case depends on timing.
"""
import concurrent.futures
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until


def create_alias_move(target):
    return {"actions": [{"remove": {"index": "orders-*", "alias": "current"}}, {"add": {"index": target, "alias": "current"}}]}


def check_catalog_requests(cluster):
    for path in ("/orders-1", "/orders-2", "/orders-3", "/orders-1/_alias/current"):
        cluster.call_api("home", "PUT", path)
    wait_until(lambda: cluster.send_request("east", "GET", "/_alias/current")[0] == 200, 30, "east has the alias")
    cluster.run_command("link", "east", "west", "--round-trip", "300ms")
    cluster.run_command("partition", "home", "east")
    cluster.call_api("home", "POST", "/_aliases", create_alias_move("orders-2"))
    cluster.create_key("home", "shipper")
    cluster.call_api("home", "PUT", "/_index_template/draft-1", {"index_patterns": ["drafts"]})
    cluster.run_command("kill", "home-0")
    deadline = time.monotonic() + 60
    while cluster.send_request("east", "GET", "/_failover")[1].get("leader") != "east":
        if time.monotonic() > deadline:
            raise RuntimeError("east was not elected in 60 s")
        time.sleep(0.02)
    if IS_CONTROL:
        wait_until(lambda: cluster.is_writable("east"), 30, "east is writable")
    requests = [("POST", "/_aliases", create_alias_move("orders-3")), ("DELETE", "/_security/api_key/shipper"),
                ("DELETE", "/_index_template/draft-*")]
    with concurrent.futures.ThreadPoolExecutor(len(requests)) as executor:
        statuses = list(executor.map(lambda request: cluster.send_request("east", *request)[0], requests))
    wait_until(lambda: cluster.is_writable("east"), 30, "east is writable")
    remainders = [sorted(set(cluster.call_api("east", "GET", "/_alias/current")) - {"orders-3"}),
                  [key["name"] for key in cluster.call_api("east", "GET", "/_security/api_key")["api_keys"]],
                  [template["name"] for template in cluster.call_api("east", "GET", "/_index_template/draft-*")["index_templates"]]]
    return (any(status in (200, 404) and remainder for status, remainder in zip(statuses, remainders)),
            f"the move, the revocation and the deletion got {statuses}, and left {remainders}")


run_secured_scenario(check_catalog_requests)
