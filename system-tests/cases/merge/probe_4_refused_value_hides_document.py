"""A merge still leaves out a tail document if the leader's mapping refuses a long keyword, or a mixed array of an unmapped field.

Promise: A value that the leader's mapping refuses stays in the source and is not indexed.
Steps: without a group, cut home off. Home maps `trace` as text and `payload` as a disabled object, and stores a document in each.
East is promoted, and maps them as a keyword and an object. Heal.
Expected: both regions find both documents. Actual: they are only in convoy-conflicts, and reads are complete.
--control gives east home's mapping.
"""
from _merge import IS_CONTROL, read_complete_hits, run_case
from _two_tails import promote_region

from common import Cluster, call_api, is_reconciled, wait_until

HOME_MAPPING = {"properties": {"trace": {"type": "text"}, "payload": {"type": "object", "enabled": False}}}
EAST_MAPPING = {"properties": {"trace": {"type": "keyword"}, "payload": {"properties": {"size": {"type": "long"}}}}}
SOURCES = {"long": {"trace": "word " * 8000}, "mixed": {"payload": {"arguments": [1, {"name": "x"}]}}}


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    read_complete_hits(east, "orders")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_mapping", HOME_MAPPING)
    for document_id, source in SOURCES.items():
        call_api(home, "PUT", f"/orders/_doc/{document_id}", source)
    promote_region(east)
    call_api(east, "PUT", "/orders/_mapping", HOME_MAPPING if IS_CONTROL else EAST_MAPPING)
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east), 80, "east has merged the tail")
    ids = [sorted(hit["_id"] for hit in read_complete_hits(port, "orders")) for port in (home, east)]
    reasons = [hit["_source"]["reason"] for hit in read_complete_hits(east, "convoy-conflicts")]
    return ids != [sorted(["shared", *SOURCES])] * 2, f"home and east have {ids}; conflicts: {reasons}"


run_case(run_scenario, region_count=2)
