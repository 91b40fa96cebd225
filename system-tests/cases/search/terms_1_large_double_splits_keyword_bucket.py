#!/usr/bin/env python3
"""A number from 2^63 to 2^64 gets two buckets if one index maps it as `double` and another as `keyword`.

Promise: a search over differing mappings gives a whole answer. Expected: one bucket, as on 0.4.0.
--control uses a number above 2^64.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    for field_type in ("double", "keyword"):
        call_api(home, "PUT", f"/orders-{field_type}", {"mappings": {"properties": {"value": {"type": field_type}}}})
        call_api(home, "PUT", f"/orders-{field_type}/_doc/1?refresh=true", {"value": "22345678901234565000" if IS_CONTROL else "12345678901234567000"})
    buckets = call_api(home, "POST", "/orders-*/_search", {"size": 0, "aggs": {"values": {"terms": {"field": "value"}}}})["aggregations"]["values"]["buckets"]
    return len(buckets) != 1, f"the buckets are {buckets}"


run_case(check_answer, region_count=1)
