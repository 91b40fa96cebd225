"""A replayed create stores an event again after its deletion.

Promise: a create that is replayed with the same id and `@timestamp` is stored once, and a deleted document is erased.
Steps: create an event, delete it, and send the same create again.
Expected: the event stays deleted. Actual: 201, and the event is back.
--control does not replay the create.
"""
from common import STREAM_TEMPLATE, Cluster, call_api, send_request
from scenarios import IS_CONTROL, read_sources, run_case

EVENT = {"@timestamp": "2027-01-08T09:00:00Z", "serial": 1}


def run_steps(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    generation = call_api(home, "PUT", "/ev-a/_create/scan-1", EVENT)["_index"]
    call_api(home, "DELETE", f"/{generation}/_doc/scan-1")
    status = None if IS_CONTROL else send_request(home, "PUT", "/ev-a/_create/scan-1", EVENT)[0]
    ids = list(read_sources(home, "ev-a"))
    return bool(ids), f"the replay got {status}, and the stream has {ids}"


run_case(run_steps, 1)
