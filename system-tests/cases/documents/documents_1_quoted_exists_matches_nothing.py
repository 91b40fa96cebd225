#!/usr/bin/env python3
"""documents-1. A query string answers as in OpenSearch, and _delete_by_query deletes only matches.

Steps: write 5 documents with the field "hold" and 5 without, and delete by the query string NOT _exists_:"hold".
Expected: the 5 documents with the field remain. Actual: 200, and all 10 are deleted.
--control omits the quotes.
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    for serial in range(10):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"serial": serial, **({"hold": "customs"} if serial < 5 else {})})
    text = "NOT _exists_:hold" if IS_CONTROL else 'NOT _exists_:"hold"'
    response = call_api(port, "POST", "/parcels/_delete_by_query?refresh=true", {"query": {"query_string": {"query": text}}})
    ids = sorted(hit["_id"] for hit in call_api(port, "GET", "/parcels/_search")["hits"]["hits"])
    return ids != list("01234"), f"{text} deleted {response['deleted']} of 10 documents; the ids {ids} remain"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
