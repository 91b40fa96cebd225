#!/usr/bin/env python3
"""Promise: data of a release works in every later release.

Steps: on $CONVOY_LAST_RELEASE, map a date whose format nests 7,500 optional sections. Upgrade, write a date, and search for it.
The control nests 10.
Expected: the document is stored and found.
Actual: both requests fail with a StackOverflowError.
"""
import os

from _memory import IS_CONTROL, create_index, run_case, wait_until_green

import common
from common import send_request

SECTION_COUNT = 10 if IS_CONTROL else 7_500


def run_scenario(cluster):
    port = cluster.get_port("home")
    pattern = "uuuu-MM-dd" + "[" * SECTION_COUNT + " HH" + "]" * SECTION_COUNT
    create_index(port, "dates", {"properties": {"day": {"type": "date", "format": pattern}}})
    cluster.run_command("down")
    common.LAUNCHER = os.environ["CONVOY"]
    cluster.run_command("up")
    wait_until_green(port)
    write_status = send_request(port, "POST", "/dates/_doc?refresh&timeout=20s", {"day": "2027-01-02 03"}, 60)[0]
    search_status, response = send_request(port, "POST", "/dates/_search", {
        "query": {"range": {"day": {"gte": "2027-01-02 02"}}}, "aggs": {"last": {"max": {"field": "day"}}}}, 60)
    last_day = response.get("aggregations", {}).get("last", {}).get("value_as_string")
    return last_day != "2027-01-02 03", f"the write got {write_status}, and the search {search_status} with the maximum {last_day}"


common.LAUNCHER = os.environ["CONVOY_LAST_RELEASE"]
run_case(run_scenario)
