#!/usr/bin/env python3
"""Promise: a request that fits no heap budget gets 429, and does not end the process.

Steps: on $CONVOY_LAST_RELEASE, with a heap of 512 MiB, write 800,000 numbers to a field with 100 multi-fields, and kill the node
before it flushes. Upgrade, and send a search that sums each of those fields. The control sums one.
Expected: the search is answered or refused.
Actual: the node exits with OutOfMemoryError.
"""
import os
import random

from _memory import IS_CONTROL, check_survival, create_index, require_survival, run_case, send_and_discard, to_json, wait_until_green

import common
from common import call_api

FIELD_COUNT = 100


def run_scenario(cluster):
    port = cluster.get_port("home")
    multi_fields = {f"m{number:03}": {"type": "long"} for number in range(FIELD_COUNT)}
    create_index(port, "wide", {"properties": {"value": {"type": "long", "fields": multi_fields}}})
    call_api(port, "PUT", "/wide/_doc/1", to_json({"value": [1 << 60, *random.choices(range(10), k=800_000)]}))
    cluster.run_command("kill", "home-0")
    require_survival(cluster)
    common.LAUNCHER = os.environ["CONVOY"]
    cluster.run_command("start", "home-0")
    wait_until_green(port)
    sums = {name: {"sum": {"field": f"value.{name}"}} for name in list(multi_fields)[:1 if IS_CONTROL else None]}
    status, _, prefix = send_and_discard(port, "POST", "/wide/_search?timeout=120s", {"size": 0, "aggs": sums}, 130)
    return check_survival(cluster, f"the search got {status} {prefix}", statuses=[status])


common.LAUNCHER = os.environ["CONVOY_LAST_RELEASE"]
run_case(run_scenario, heap_mib=512)
