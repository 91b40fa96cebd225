#!/usr/bin/env python3
"""A user's mapping of convoy-conflicts refuses an entry, and the merge of a tail never ends.

Promise: a returning leader hands over its tail, and `incomplete` clears.
Steps: create convoy-conflicts from a template with a strict, empty mapping. Cut home off, and give the stream's field `id` a numeric
multi-field on the new leader. Write one document on both leaders, and heal.
Expected: the merge ends, and the displaced version has an entry. Actual: reads stay incomplete.
--control leaves the template and the multi-field out.
"""
from _merge import IS_CONTROL, isolate_home, read_complete_hits, run_case, wait_for_new_leader

from common import call_api, is_reconciled, wait_until


def run_scenario(cluster, home, east, west):
    if not IS_CONTROL:
        call_api(home, "PUT", "/_index_template/convoy-conflicts", {
            "index_patterns": ["convoy-conflicts"], "priority": 1000000, "data_stream": {}, "template": {"mappings": {"dynamic": "strict"}}})
        call_api(home, "PUT", "/_data_stream/convoy-conflicts")
    call_api(home, "PUT", "/orders/_doc/a", {"n": 0})
    for port in (east, west):
        read_complete_hits(port, "orders")
    isolate_home(cluster)
    call_api(home, "PUT", "/orders/_doc/a", {"n": 1})
    leader, _ = wait_for_new_leader(east, west)
    if not IS_CONTROL:
        call_api(leader, "PUT", "/convoy-conflicts/_mapping", {"properties": {"id": {"type": "keyword", "fields": {"number": {"type": "long"}}}}})
    call_api(leader, "PUT", "/orders/_doc/a", {"n": 2})
    cluster.run_command("heal")
    if wait_until(lambda: is_reconciled(leader), 60) is None:
        return True, f"the merge has not ended: {call_api(leader, 'GET', '/_failover')['unreconciled_shards']}"
    entry_ids = [hit["_source"]["id"] for hit in read_complete_hits(leader, "convoy-conflicts")]
    return entry_ids != ["a"], f"the merge ended with conflict entries for {entry_ids}"


run_case(run_scenario)
