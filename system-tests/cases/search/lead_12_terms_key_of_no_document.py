#!/usr/bin/env python3
"""A terms aggregation over an unsigned_long and a double field that both hold 2^63 has a key that no document has.

Promise: a search over differing mappings compares numeric types exactly, or gets 400 (search.md).
Expected: one bucket with two documents.
--control uses 2^62.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request


def check_answer(cluster: Cluster, home: int) -> tuple[bool, str]:
    value = 2 ** (62 if IS_CONTROL else 63)
    for index, field_type in (("part-1", "unsigned_long"), ("part-2", "double")):
        call_api(home, "PUT", f"/{index}", {"mappings": {"properties": {"n": {"type": field_type}}}})
        call_api(home, "PUT", f"/{index}/_doc/1?refresh=true", {"n": value})
    status, response = send_request(home, "POST", "/part-*/_search", {"size": 0, "aggs": {"values": {"terms": {"field": "n"}}}})
    buckets = [(bucket["key"], bucket["doc_count"]) for bucket in response.get("aggregations", {}).get("values", {}).get("buckets", [])]
    return status != 400 and buckets != [(value, 2)], f"two documents with {value} gave status {status} and the buckets {buckets}"


run_case(check_answer, region_count=1)
