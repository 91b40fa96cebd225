"""In the hour that repeats when daylight time ends, a date with the name of standard time is indexed one hour early.

Promise: Date formats follow OpenSearch, and a date with an unusable part is malformed.
Steps: map a date with the format "yyyy-MM-dd HH:mm z", index 01:30 PDT and 01:30 PST of November 3, 2024, and read the sort values.
Expected: 400, as from OpenSearch 3.5, or the offsets -7 and -8. Actual: 201, and the offset -7 for both.
--control uses 00:30 PDT and 02:30 PST.
"""
import sys
from datetime import datetime

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
EXPECTED_OFFSETS = {"PDT": -7, "PST": -8}
LOCAL_TIMES = {"PDT": "00:30", "PST": "02:30"} if IS_CONTROL else {"PDT": "01:30", "PST": "01:30"}


def compute_offset_hours(zone, epoch_millis):
    return (datetime.fromisoformat(f"2024-11-03T{LOCAL_TIMES[zone]}+00:00").timestamp() - epoch_millis / 1000) / 3600


def check_offsets(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/scans", {"mappings": {"properties": {"scanned": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}}}})
    for zone, local_time in LOCAL_TIMES.items():
        status, response = send_request(port, "PUT", f"/scans/_doc/{zone}?refresh=true", {"scanned": f"2024-11-03 {local_time} {zone}"}, timeout=70)
        if status not in (201, 400):
            raise RuntimeError(f"the write with zone {zone} got status {status}: {response}")
    hits = call_api(port, "POST", "/scans/_search", {"sort": "scanned"})["hits"]["hits"]
    offsets = {hit["_id"]: compute_offset_hours(hit["_id"], hit["sort"][0]) for hit in hits}
    return any(offset != EXPECTED_OFFSETS[zone] for zone, offset in offsets.items()), f"indexed offsets in hours: {offsets}"


run_fault_scenario(check_offsets, 1, 1)
