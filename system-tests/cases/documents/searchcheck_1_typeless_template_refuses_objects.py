"""searchcheck-1: a dynamic template without a type gives its leaf parameters to objects, so valid documents get 400.

The template is {"match": "*", "mapping": {"index": false}}. --control limits it to integers.
"""
import sys

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def write_documents(cluster):
    port = cluster.get_port("home")
    wait_until(lambda: is_writable(port), 60, "home is writable")
    template = {"match": "*", "mapping": {"index": False}, **({"match_mapping_type": "long"} if IS_CONTROL else {})}
    call_api(port, "PUT", "/readings", {"mappings": {"dynamic_templates": [{"unindexed": template}]}})
    statuses = [send_request(port, "POST", "/readings/_doc", source)[0] for source in ({"dotted.value": 1}, {"nested": {"value": 1}})]
    if not set(statuses) <= {201, 400}:
        raise RuntimeError(f"unexpected statuses {statuses}")
    return 400 in statuses, f"a dotted name got {statuses[0]}, and a nested object {statuses[1]}"


run_fault_scenario(write_documents, 1, 1)
