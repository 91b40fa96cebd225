"""A date with the zone abbreviation BST or IST is indexed as UTC, and one with MST in July as daylight time.

Promise: Date formats follow OpenSearch, and a date with an unusable part is malformed.
Steps: map a date with the format "yyyy-MM-dd HH:mm:ss z", index 10:00 on July 15 with each abbreviation, and read the sort values.
Expected: 400, as from OpenSearch 3.5, or an offset that the abbreviation has somewhere. Actual: 201, with the offsets 0, 0 and -6.
--control uses UTC, EDT and MSK, which OpenSearch accepts too.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
UTC_MILLIS = 1721037600000
MILLIS_PER_HOUR = 3600000
OFFSETS_BY_ZONE = {"UTC": {0}, "EDT": {-4}, "MSK": {3}} if IS_CONTROL else {"BST": {1, 6, 11}, "IST": {1, 2, 5.5}, "MST": {-7, 8}}


def check_offsets(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/scans", {"mappings": {"properties": {"scanned": {"type": "date", "format": "yyyy-MM-dd HH:mm:ss z"}}}})
    for zone in OFFSETS_BY_ZONE:
        status, response = send_request(port, "PUT", f"/scans/_doc/{zone}?refresh=true", {"scanned": f"2024-07-15 10:00:00 {zone}"}, timeout=70)
        if status not in (201, 400):
            raise RuntimeError(f"the write with zone {zone} got status {status}: {response}")
    hits = call_api(port, "POST", "/scans/_search", {"sort": "scanned"})["hits"]["hits"]
    offsets = {hit["_id"]: (UTC_MILLIS - hit["sort"][0]) / MILLIS_PER_HOUR for hit in hits}
    return any(offset not in OFFSETS_BY_ZONE[zone] for zone, offset in offsets.items()), f"indexed offsets in hours: {offsets}"


run_fault_scenario(check_offsets, 1, 1)
