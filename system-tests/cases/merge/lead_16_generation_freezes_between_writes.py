#!/usr/bin/env python3
"""A generation that takes an update twice a second is frozen again and again.

Promise: freeze_delay is "how long a generation takes no write before it is frozen" (configuration.md).
Steps: with a freeze_delay of 5 s, update one event of a rolled-over generation every 0.5 s for 25 s.
Expected: frozen_indices stays 0.
--control sets a freeze_delay of 60 s.
"""
import time

from scenarios import IS_CONTROL, run_case

from common import STREAM_TEMPLATE, Cluster, call_api, wait_until, write_events


def check_freezes(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "60s" if IS_CONTROL else "5s"}})
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", range(1), use_ids=True)
    generation = call_api(home, "POST", "/ev-a/_rollover")["old_index"]
    idle_times = []
    for number in range(50):
        call_api(home, "POST", f"/{generation}/_update/c0", {"doc": {"serial": number + 1}})
        write_time = time.monotonic()
        if wait_until(lambda: call_api(home, "GET", "/_failover")["frozen_indices"], 0.5):
            idle_times.append(round(time.monotonic() - write_time, 1))
    return any(seconds < 4 for seconds in idle_times), f"the generation was frozen {len(idle_times)} times, {idle_times} s after an update"


run_case(check_freezes, region_count=1)
