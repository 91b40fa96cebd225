"""While one follower runs 0.4.0, an upgraded leader acknowledges a revocation that an upgraded follower lacks.

Promise: a revocation names each follower that may accept the key, and a fix that involves only upgraded nodes does not wait for the feature level.
Steps: three regions of 0.4.0. Upgrade home and east. Cut east off, and revoke a key on home.
Expected: the response names east, or it refuses the key. Actual: "acknowledged": true, and the key gets 200.
--control upgrades west too.
"""
import os

from _security import IS_CONTROL, REGIONS, SecuredCluster, run_secured_scenario

import common
from common import wait_until
from faults import skip_case

CURRENT_LAUNCHER = common.LAUNCHER
common.LAUNCHER = os.environ.get("CONVOY_LEVEL_4_RELEASE") or skip_case("CONVOY_LEVEL_4_RELEASE is not set")


def check_revocation(cluster: SecuredCluster) -> tuple[bool, str]:
    def search_orders(region: str) -> int:
        return cluster.send_request(region, "GET", "/orders/_search", authorization=key)[0]

    def is_ready(region: str) -> bool:
        return search_orders(region) == 200 and cluster.send_request(region, "GET", "/_failover")[1].get("automatic_failover", False)

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    key = cluster.create_key("home", "reader")
    wait_until(lambda: all(map(is_ready, REGIONS)), 90, "every member accepts the key")
    common.LAUNCHER = CURRENT_LAUNCHER
    for region in REGIONS if IS_CONTROL else ("east", "home"):
        cluster.run_command("kill", f"{region}-0")
        cluster.run_command("start", f"{region}-0")
        wait_until(lambda: all(map(is_ready, REGIONS)), 90, f"{region} is back")
    wait_until(lambda: cluster.is_writable("home") or cluster.send_request("home", "POST", "/_failover/promote")[0] == 200, 90, "home leads")
    expected_level = 5 if IS_CONTROL else 4
    wait_until(lambda: all(cluster.call_api(region, "GET", "/_cluster/upgrade")["feature_level"] == expected_level for region in REGIONS),
               60, f"feature level {expected_level}")
    cluster.run_command("partition", "east", "home")
    cluster.run_command("partition", "east", "west")
    response = cluster.call_api("home", "DELETE", "/_security/api_key/reader")
    status = search_orders("east")
    return status == 200 and "east" not in response.get("unconfirmed_clusters", []), f"the revocation got {response}, and the key {status} on east"


run_secured_scenario(check_revocation)
