"""GET /_erasure shows any key with read on some pattern the names of all deleted indices and streams, and of the repositories.

Promise: A wildcard in a request skips the names that the key may not use. Snapshots and repositories need admin on *.
Steps: create and delete the index layoffs-2027. Read /_erasure with a key that has privileges only on orders.
Expected: a response without that name.
--control reads /orders/_erasure.
"""
import json

from _security import IS_CONTROL, SecuredCluster, run_secured_scenario


def check_names(cluster: SecuredCluster) -> tuple[bool, str]:
    for index in ("orders", "layoffs-2027"):
        cluster.call_api("home", "PUT", f"/{index}/_doc/1", {"serial": 1})
    cluster.call_api("home", "DELETE", "/layoffs-2027")
    key = cluster.create_key("home", "dispatcher")
    if cluster.send_request("home", "GET", "/_snapshot/deleted/*", authorization=key)[0] != 403:
        raise RuntimeError("the key may list snapshots")
    status, response = cluster.send_request("home", "GET", "/orders/_erasure" if IS_CONTROL else "/_erasure", authorization=key)
    return "layoffs" in json.dumps(response), f"status {status}: {json.dumps(response)[:300]}"


run_secured_scenario(check_names, region_count=1)
