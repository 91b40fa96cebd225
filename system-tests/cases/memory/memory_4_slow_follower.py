#!/usr/bin/env python3
"""Promise: a slow follower lags, and the leader keeps running within its heap budgets.

Steps: create 1,200 indices of one shard, which a second region follows. Limit the link to 30 Mbit/s. Write one bulk
with a log record of 0.9 MB to each index, and then a small document, which makes the writer release that record
(see case 17). The control leaves the link at its default of 1 Gbit/s.
Expected: the leader's node stores or refuses each bulk, and keeps running.
Actual: it keeps each shard's record in the heap for the follower and exits with OutOfMemoryError.
This case depends on timing.
"""
from concurrent.futures import ThreadPoolExecutor

from _memory import IS_CONTROL, build_random_bulk, check_survival, create_index, run_case, write_bulk

from common import call_api, send_request, wait_until

INDEX_COUNT = 1200


def run_scenario(cluster):
    port, follower_port = cluster.get_port("home"), cluster.get_port("east")
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda number: create_index(port, f"logs-{number}"), range(INDEX_COUNT)))
    call_api(port, "POST", "/_bulk", "".join(f'{{"index":{{"_index":"logs-{number}"}}}}\n{{}}\n' for number in range(INDEX_COUNT)))
    wait_until(lambda: send_request(follower_port, "GET", "/logs-*/_count")[1].get("count") == INDEX_COUNT, 90, "the follower has every index")
    if not IS_CONTROL:
        cluster.run_command("link", "home", "east", "--bandwidth", "30mbit")
    stored_count = 0
    while stored_count < INDEX_COUNT and write_bulk(port, f"logs-{stored_count}", build_random_bulk(900_000)):
        send_request(port, "POST", f"/logs-{max(0, stored_count - 10)}/_doc", {})
        stored_count += 1
    return check_survival(cluster, f"{stored_count} of {INDEX_COUNT} bulks stored")


run_case(run_scenario, region_count=2)
