"""A geo_distance query gets 400 if its field is named prefix or wildcard and its point is an array.

Promise: Listed queries answer as OpenSearch does.
Steps: map a geo_point named prefix, store [1.5, 2.5], and search around that point.
Expected: one hit. Actual: 400, because the coordinates have become strings.
--control names the field location.
"""
import sys

from common import call_api, run_scenario, send_request

FIELD = "location" if "--control" in sys.argv else "prefix"


def check_search(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/depots", {"mappings": {"properties": {FIELD: {"type": "geo_point"}}}})
    call_api(port, "POST", "/depots/_doc?refresh=true", {FIELD: [1.5, 2.5]})
    status, response = send_request(port, "POST", "/depots/_count", {"query": {"geo_distance": {"distance": "1km", FIELD: [1.5, 2.5]}}})
    return response.get("count") != 1, f"the query got {status} with count {response.get('count')}"


run_scenario(check_search, 1, 1)
