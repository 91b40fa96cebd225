#!/usr/bin/env python3
"""lag_millis ignores the age of the follower's catalog.

Promise: lag_millis bounds the age of the oldest acknowledged write that a follower may lack.
Steps: cut east off from home, write to a new index on home, wait 8 s, and read GET /_ccr/stats on east.
Expected: lag_millis is null or at least the age of the write. Actual: 0.
--control creates the index before the partition.
"""
import time

from _merge import IS_CONTROL, read_complete_hits, require_condition, run_case

from common import call_api, send_request


def run_scenario(cluster, home, east):
    if IS_CONTROL:
        call_api(home, "PUT", "/orders/_doc/seed", {"serial": 0})
    read_complete_hits(east, "orders")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/new", {"serial": 1})
    write_time = time.monotonic()
    time.sleep(8)
    age_millis = int((time.monotonic() - write_time) * 1000)
    lags = {path: send_request(east, "GET", path)[1].get("lag_millis") for path in ("/_ccr/stats", "/ord*/_ccr/stats")}
    require_condition(send_request(east, "GET", "/orders/_doc/new")[0] != 200, "east lacks the write")
    is_violated = any(lag is not None and lag < age_millis for lag in lags.values())
    return is_violated, f"east lacks a write that is {age_millis} ms old; lag_millis is {lags}"


run_case(run_scenario, region_count=2)
