#!/usr/bin/env python3
"""documents-6. A bool query answers as in OpenSearch, which ignores minimum_should_match if the query has only must_not clauses.

Steps: write 5 documents with status=delivered and 5 with status=delayed, and count those that match
{"must_not": status=delivered, "should": [], "minimum_should_match": 1}.
Expected: 5. Actual: 0.
--control omits minimum_should_match.
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    for serial in range(10):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"status": "delivered" if serial < 5 else "delayed"})
    options = {"must_not": [{"term": {"status": "delivered"}}], "should": [], **({} if IS_CONTROL else {"minimum_should_match": 1})}
    match_count = call_api(port, "POST", "/parcels/_count", {"query": {"bool": options}})["count"]
    return match_count != 5, f"{options} matches {match_count} documents; OpenSearch matches 5"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
