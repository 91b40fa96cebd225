#!/usr/bin/env python3
"""documents-4. Dynamic templates follow OpenSearch, which applies them to an object whether it is nested or part of a dotted name.

Steps: a dynamic template gives new objects "dynamic": false. Write {"raw.value": 1}, and then {"raw": {"value": "open"}}.
Expected: both get 201. Actual: the template is skipped, raw.value becomes a long, and the second document gets 400.
--control nests the first document.
"""
import sys

from common import call_api, send_request, start_cluster

IS_CONTROL = "--control" in sys.argv


def run_steps(port):
    template = {"objects": {"match_mapping_type": "object", "mapping": {"type": "object", "dynamic": False}}}
    call_api(port, "PUT", "/readings", {"mappings": {"dynamic_templates": [template]}})
    call_api(port, "PUT", "/readings/_doc/1", {"raw": {"value": 1}} if IS_CONTROL else {"raw.value": 1})
    status, response = send_request(port, "PUT", "/readings/_doc/2", {"raw": {"value": "open"}})
    if status not in (201, 400):
        raise RuntimeError(f"PUT /readings/_doc/2: status {status}: {response}")
    mapping = call_api(port, "GET", "/readings/_mapping")["readings"]["mappings"]["properties"]
    return status != 201, f"the mapping is {mapping}; the second document got {status}"


try:
    with start_cluster(1, 1) as cluster:
        is_violated, summary = run_steps(cluster.get_port("home-0"))
except Exception as error:
    print(f"SETUP ERROR: {error!r}")
    sys.exit(2)
print(("VIOLATION: " if is_violated else "OK: ") + summary)
sys.exit(1 if is_violated else 0)
