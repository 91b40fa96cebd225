"""The inner hits of a collapsed hit lack documents of its group, and hold documents of other groups.

Promise: collapse groups by the smallest value of an array, and compares a number with a keyword as text. inner_hits shows each group.
Steps: collapse with inner_hits over (1) the keywords ["a", "b"], "b" and "a", and (2) a double 7 and, after a rollover, the keywords "7" and "07".
Expected: the groups [0, 2] and [1], and then [0, 1] and [2]. Actual: [0, 2] and [0, 1], and then [0] and [0, 2], so event 1 is in no group.
--control writes "a" in place of the array, and maps the first generation as a keyword.
"""
import sys

from common import call_api
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def list_groups(port, stream, values_by_generation):
    """values_by_generation has pairs of a field type and its values. Returns the serials of each hit's inner hits."""
    serial = 0
    for field_type, values in values_by_generation:
        call_api(port, "PUT", f"/_index_template/{stream}", {"index_patterns": [stream], "data_stream": {}, "template": {
            "mappings": {"properties": {"depot": {"type": field_type}, "serial": {"type": "long"}}}}})
        if serial:
            call_api(port, "POST", f"/{stream}/_rollover")
        for value in values:
            call_api(port, "POST", f"/{stream}/_doc?refresh=true", {"@timestamp": 1799020800000, "depot": value, "serial": serial})
            serial += 1
    response = call_api(port, "POST", f"/{stream}/_search", {
        "sort": "serial", "collapse": {"field": "depot", "inner_hits": {"name": "group", "sort": "serial"}}})
    return [[inner["_source"]["serial"] for inner in hit["inner_hits"]["group"]["hits"]["hits"]] for hit in response["hits"]["hits"]]


def check_groups(cluster):
    port = cluster.get_port("home")
    array_groups = list_groups(port, "arrays", [("keyword", ["a" if IS_CONTROL else ["a", "b"], "b", "a"])])
    type_groups = list_groups(port, "types", [("keyword" if IS_CONTROL else "double", [7]), ("keyword", ["7", "07"])])
    return (array_groups, type_groups) != ([[0, 2], [1]], [[0, 1], [2]]), f"with an array: {array_groups}; with two types: {type_groups}"


run_fault_scenario(check_groups, 1, 1)
