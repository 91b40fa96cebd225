#!/usr/bin/env python3
"""A point in time whose opening fails keeps its pins, and so blocks erasure, although the client has no id with which to close it.

Promise: a scroll or point in time delays erasure until "it is closed or expires" (compaction.md); a failed request opens none.
Steps: restore `scratch` over a slow link to the store. While its copy downloads, open a point in time on `parcels,scratch`, and delete
`scratch` while the request retries. Delete a document of `parcels`, and send _forcemerge and _flush.
Expected: the erasure ends.
--control deletes `scratch` after the opening has failed.
"""
import concurrent.futures
import time

from scenarios import IS_CONTROL, require_condition, run_case

from common import Cluster, call_api, log_message, send_request, wait_until
from snapshots import store_large_index


def check_pins(cluster: Cluster, home: int) -> tuple[bool, str]:
    for number in range(2):
        call_api(home, "PUT", f"/parcels/_doc/{number}", {"n": number})
    store_large_index(home)
    call_api(home, "DELETE", "/orders")
    cluster.run_command("link", "home", "home-store", "--bandwidth", "600kbit")
    call_api(home, "POST", "/_snapshot/deleted/orders/_restore", {"rename_pattern": ".+", "rename_replacement": "scratch"})
    wait_until(lambda: send_request(home, "GET", "/scratch/_settings")[0] == 200, 90, "scratch is published")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        opening = executor.submit(send_request, home, "POST", "/parcels,scratch/_pit?keep_alive=12h", None, 70)
        if IS_CONTROL:
            opening.result()
        time.sleep(0.3)
        send_request(home, "DELETE", "/scratch?purge=true")
        status, response = opening.result()
    log_message("opening", status, response)
    require_condition(status >= 400, "the opening fails")
    cluster.run_command("link", "home", "home-store")
    call_api(home, "DELETE", "/parcels/_doc/0")

    def is_erased() -> bool:
        call_api(home, "POST", "/parcels/_forcemerge")
        call_api(home, "POST", "/_flush")
        return not call_api(home, "GET", "/parcels/_erasure")["pending"]

    return wait_until(is_erased, 30) is None, f"the opening got {status}; _erasure has {call_api(home, 'GET', '/parcels/_erasure')['shards']}"


run_case(check_pins, region_count=1)
