#!/usr/bin/env python3
"""documents-7. A query string answers as in OpenSearch, and _delete_by_query deletes only matches.

Steps: write 2 messages with the word <nil> and 8 without, and delete by the query string "<nil>" with "fields": ["message"].
Expected: 2 are deleted. Actual: all 10, since each has a word that sorts before "nil>".
--control searches for "nil".
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    for serial in range(10):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"message": "carrier is " + ("<nil>" if serial < 2 else "known")})
    options = {"query": "nil" if IS_CONTROL else "<nil>", "fields": ["message"]}
    deleted_count = call_api(port, "POST", "/parcels/_delete_by_query", {"query": {"query_string": options}})["deleted"]
    return deleted_count != 2, f"{options} deleted {deleted_count} of 10 documents; OpenSearch deletes 2"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
