#!/usr/bin/env python3
"""A replay duplicates an event whose @timestamp was updated under the last release.

Promise: a replayed create is stored once while it is retained.
Steps: under $CONVOY_LAST_RELEASE, create an event, move its @timestamp by a day and roll the stream over 11 times. Upgrade, and replay the
create once the first generation has left the retry window.
Expected: 400, or 409 without the update, and one copy. Actual: 201 and two copies.
--control leaves the update out. --compact removes the original version before the rollover.
"""
import os
import sys

from _merge import BASE_MILLIS, IS_CONTROL, create_event, list_generations, read_complete_hits, run_case

import common
from common import STREAM_TEMPLATE, call_api, is_writable, wait_until

DAY_MILLIS = 86_400_000

if "CONVOY_LAST_RELEASE" not in os.environ:
    print("SKIPPED: CONVOY_LAST_RELEASE is not set")
    sys.exit(3)
CURRENT_LAUNCHER = common.LAUNCHER
common.LAUNCHER = os.environ["CONVOY_LAST_RELEASE"]


def run_scenario(cluster, home):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    index = create_event(home, "ev-a", "scan", 0)[0]["_index"]
    # The probe does not keep the original timestamp within the generation's time ranges.
    create_event(home, "ev-a", "probe", DAY_MILLIS)
    if not IS_CONTROL:
        call_api(home, "POST", f"/{index}/_update/scan", {"doc": {"@timestamp": BASE_MILLIS + DAY_MILLIS}})
    if "--compact" in sys.argv:
        call_api(home, "POST", f"/{index}/_forcemerge")
    while len(list_generations(home, "ev-a")) < 12:
        call_api(home, "POST", "/ev-a/_rollover")
    cluster.run_command("kill", "home-0")
    common.LAUNCHER = CURRENT_LAUNCHER
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(home), 60, "the upgraded home is writable")
    wait_until(lambda: create_event(home, "ev-a", "probe", 1)[0]["status"] == 201, 60, "the first generation has left the retry window")
    status = create_event(home, "ev-a", "scan", 0)[0]["status"]
    copy_count = [hit["_id"] for hit in read_complete_hits(home, "ev-a")].count("scan")
    return copy_count != 1, f"the replay got {status}, and the stream has {copy_count} copies"


run_case(run_scenario, region_count=1)
