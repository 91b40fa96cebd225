"""An API key that expired while its cluster was down works after a restart with slow clocks.

Promise: Requests need a credential that has not expired.
Steps: create a key with a lifetime of 20 s, and kill the only node. After 25 s, start it with a clock that is 120 s behind.
Expected: 401. Actual: 200.
--control leaves the clock correct.
"""
import time

from _security import IS_CONTROL, SecuredCluster, run_secured_scenario

from common import wait_until
from faults import preload_faketime, set_clock_offset


def check_expiry(cluster: SecuredCluster) -> tuple[bool, str]:
    cluster.call_api("home", "PUT", "/orders/_doc/1?refresh=true", {"serial": 1})
    request = {"name": "reader", "expiration": "20s", "indices": [{"names": ["orders"], "privileges": ["read"]}]}
    key = "ApiKey " + cluster.call_api("home", "POST", "/_security/api_key", request)["encoded"]
    cluster.run_command("kill", "home-0")
    time.sleep(25)
    set_clock_offset(cluster, "home-0", 0 if IS_CONTROL else -120)
    cluster.run_command("start", "home-0")
    wait_until(lambda: cluster.send_request("home", "GET", "/orders/_doc/1")[0] == 200, 60, "the node serves reads")
    status = cluster.send_request("home", "GET", "/orders/_doc/1", None, key)[0]
    return status == 200, f"the expired key got {status}"


preload_faketime()
run_secured_scenario(check_expiry, 1)
