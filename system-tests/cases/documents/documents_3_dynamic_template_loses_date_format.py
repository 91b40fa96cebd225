#!/usr/bin/env python3
"""documents-3. Dynamic templates follow OpenSearch, which gives a detected date the format that detected it.

Steps: add a dynamic template for dates with ignore_malformed, and write a document with the new field "due": "2027/01/04".
Expected: a range query finds it. Actual: 201, but the field has the default format, and no value in this format is ever indexed.
--control has no dynamic template.
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    template = {"dates": {"match_mapping_type": "date", "mapping": {"type": "date", "ignore_malformed": True}}}
    call_api(port, "PUT", "/parcels", {"mappings": {"dynamic_templates": [] if IS_CONTROL else [template]}})
    call_api(port, "PUT", "/parcels/_doc/1?refresh=true", {"due": "2027/01/04"})
    mapping = call_api(port, "GET", "/parcels/_mapping")["parcels"]["mappings"]["properties"]
    query = {"range": {"due": {"gte": "2027", "format": "yyyy"}}}
    match_count = call_api(port, "POST", "/parcels/_count", {"query": query})["count"]
    return match_count != 1, f"the mapping is {mapping}; the range matches {match_count} of 1 documents"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
