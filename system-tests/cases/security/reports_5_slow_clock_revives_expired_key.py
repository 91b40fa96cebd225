"""An API key that has expired works again when the node's wall clock falls behind.

Promise: no wrong clock grants anything.
Steps: create a key with a lifetime of 2 s. After 4 s, set the only node's clock back by 120 s.
Expected: 401. Actual: 200.
"""
import time

from _security import SecuredCluster, run_secured_scenario

from faults import preload_faketime, set_clock_offset


def check_expiry(cluster: SecuredCluster) -> tuple[bool, str]:
    cluster.call_api("home", "PUT", "/orders/_doc/1?refresh=true", {"a": 1})
    request = {"name": "reader", "expiration": "2s", "indices": [{"names": ["orders"], "privileges": ["read"]}]}
    key = "ApiKey " + cluster.call_api("home", "POST", "/_security/api_key", request)["encoded"]
    time.sleep(4)
    set_clock_offset(cluster, "home-0", -120)
    time.sleep(6)
    status = cluster.send_request("home", "GET", "/orders/_doc/1", None, key)[0]
    return status != 401, f"the expired key got {status} with the clock 120 s behind"


preload_faketime()
run_secured_scenario(check_expiry, 1)
