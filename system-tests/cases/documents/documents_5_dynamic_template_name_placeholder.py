#!/usr/bin/env python3
"""documents-5. Dynamic templates follow OpenSearch, which replaces {name} anywhere in the template's mapping.

Steps: a dynamic template gives strings the keyword multi-field "{name}". Write {"depot": "Bergen"} and count term depot.depot=Bergen.
Expected: 1, or a 400 for the template. Actual: 0, because the multi-field is called "depot.{name}".
--control spells out the multi-field's name.
"""
import sys

from common import call_api, send_request, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    definition = {"type": "text", "fields": {"depot" if IS_CONTROL else "{name}": {"type": "keyword"}}}
    template = {"strings": {"match_mapping_type": "string", "mapping": definition}}
    if send_request(port, "PUT", "/parcels", {"mappings": {"dynamic_templates": [template]}})[0] == 400:
        return IS_CONTROL, "the template got 400"
    call_api(port, "PUT", "/parcels/_doc/1?refresh=true", {"depot": "Bergen"})
    mapping = call_api(port, "GET", "/parcels/_mapping")["parcels"]["mappings"]
    if "dynamic_templates" not in mapping:
        raise RuntimeError(f"the index lacks the template: {mapping}")
    match_count = call_api(port, "POST", "/parcels/_count", {"query": {"term": {"depot.depot": "Bergen"}}})["count"]
    return match_count != 1, f"the mapping is {mapping['properties']}; the term matches {match_count} of 1 documents"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
