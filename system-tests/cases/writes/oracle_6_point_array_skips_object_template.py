"""A point that is spelled [lon, lat] does not match a geo_point template with match_mapping_type "object", and maps its field as a float.

Promise: Dynamic rules follow OpenSearch.
Steps: with that template, write a point as an array and then one as an object, and count both with geo_distance.
Expected, as OpenSearch 3.5 answers: 201, 201 and a count of 2. Actual: 201, then 400 for the second write and 400 for the count.
--control writes the object first.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
POINTS = [[10.5, 60.5], {"lon": 10.5, "lat": 60.5}]


def check_points(cluster):
    port = cluster.get_port("home")
    template = {"match": "*_location", "match_mapping_type": "object", "mapping": {"type": "geo_point"}}
    call_api(port, "PUT", "/trucks", {"mappings": {"dynamic_templates": [{"points": template}]}})
    statuses = [send_request(port, "POST", "/trucks/_doc?refresh=true", {"last_location": point}, timeout=70)[0]
                for point in (POINTS[::-1] if IS_CONTROL else POINTS)]
    status, response = send_request(port, "POST", "/trucks/_count", {"query": {"geo_distance": {"distance": "1km", "last_location": POINTS[0]}}})
    if not {*statuses, status} <= {200, 201, 400}:
        raise RuntimeError(f"the writes got {statuses} and the count got {status}")
    return response.get("count") != 2, f"write statuses: {statuses}; count status: {status}; count: {response.get('count')}"


run_fault_scenario(check_points, 1, 1)
