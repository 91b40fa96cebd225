#!/usr/bin/env python3
"""documents-2. Templates compose as in OpenSearch, so the fields of a component template are indexed.

Steps: a component template maps customs.hold as a keyword. The index template only adds "dynamic": false to the object "customs".
Write 5 documents with customs.hold=yes and 5 with no, and delete those that do not match customs.hold=yes.
Expected: 5 documents remain. Actual: the index has no field customs.hold, and all 10 are deleted.
--control also gives the later definition a field of its own.
"""
import sys

from common import call_api, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    call_api(port, "PUT", "/_component_template/customs", {"template": {"mappings": {"properties": {
        "customs": {"properties": {"hold": {"type": "keyword"}}}}}}})
    definition = {"type": "object", "dynamic": False, **({"properties": {"port": {"type": "keyword"}}} if IS_CONTROL else {})}
    call_api(port, "PUT", "/_index_template/parcels", {"index_patterns": ["parcels"], "composed_of": ["customs"],
                                                       "template": {"mappings": {"properties": {"customs": definition}}}})
    for serial in range(10):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"customs": {"hold": "yes" if serial < 5 else "no"}})
    mapping = call_api(port, "GET", "/parcels/_mapping")["parcels"]["mappings"]["properties"]
    query = {"bool": {"must_not": {"term": {"customs.hold": "yes"}}}}
    deleted_count = call_api(port, "POST", "/parcels/_delete_by_query", {"query": query})["deleted"]
    return deleted_count != 5, f"the mapping is {mapping}; deleted {deleted_count} of 10 documents, of which 5 match"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
