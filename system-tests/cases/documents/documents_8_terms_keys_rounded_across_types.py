#!/usr/bin/env python3
"""documents-8. Numeric types compare exactly across indices, and each bucket has its own key.

Steps: write 2^53 and 2^53 + 1 to an index that maps "code" as a long, and 0.5 to one that maps it as a float. Aggregate terms over both.
Expected: distinct keys. Actual: two buckets have the key 9.007199254740992E15.
--control writes 5 instead of 0.5, so that both fields are longs.
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    for serial, (index, code) in enumerate([("codes-1", 2**53), ("codes-1", 2**53 + 1), ("codes-2", 5 if IS_CONTROL else 0.5)]):
        call_api(port, "PUT", f"/{index}/_doc/{serial}?refresh=true", {"code": code})
    response = call_api(port, "POST", "/codes-*/_search", {"size": 0, "aggs": {"codes": {"terms": {"field": "code"}}}})
    keys = [bucket["key"] for bucket in response["aggregations"]["codes"]["buckets"]]
    return len(set(keys)) < len(keys) or not keys, f"the keys are {keys}"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
