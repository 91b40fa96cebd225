"""The term directory turns the 400 for a path under a disabled object into an answer that lacks those generations.

Promise: The term directory never changes a result, and differently mapped indices give a whole answer or a 400.
Steps: write one event with order.id=A to each of five generations in which "order" has enabled: false, and to a sixth that maps order.id as a
keyword. Search for the term before and after the term directory covers the five.
Expected: 400 both times. Actual: 400, and then 200 with a count of 1.
--control leaves the five generations unflushed, so that the directory does not cover them.
"""
import re
import sys
import urllib.request

from common import call_api, send_request, wait_until
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
DISABLED_GENERATION_COUNT = 5
EVENT = {"@timestamp": 1799020800000, "order": {"id": "A"}}


def put_template(port, order_mapping):
    call_api(port, "PUT", "/_index_template/orders", {
        "index_patterns": ["orders"], "data_stream": {}, "template": {"mappings": {"properties": {"order": order_mapping}}}})


def count_matches(port):
    """Returns the status and the count."""
    status, response = send_request(port, "POST", "/orders/_search", {"query": {"term": {"order.id": "A"}}, "sort": {"@timestamp": "desc"}})
    return status, response["hits"]["total"]["value"] if status == 200 else None


def count_uncovered_copies(port):
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=60) as response:
        return float(re.search(r"^convoy_term_directory_uncovered_copies\S* (\S+)", response.read().decode(), re.MULTILINE).group(1))


def check_count(cluster):
    port = cluster.get_port("home")
    put_template(port, {"type": "object", "enabled": False})
    call_api(port, "POST", "/orders/_doc?refresh=true", EVENT)
    for generation in range(1, DISABLED_GENERATION_COUNT + 1):
        if generation == DISABLED_GENERATION_COUNT:
            put_template(port, {"properties": {"id": {"type": "keyword"}}})
        call_api(port, "POST", "/orders/_rollover")
        call_api(port, "POST", "/orders/_doc?refresh=true", EVENT)
    before = count_matches(port)
    if not IS_CONTROL:
        call_api(port, "POST", "/orders/_flush")
        wait_until(lambda: count_uncovered_copies(port) <= 1, 90, "the term directory covers the rolled-over generations")
    after = count_matches(port)
    return after[0] == 200 and after[1] != DISABLED_GENERATION_COUNT + 1, f"(status, count) before: {before}, after: {after}"


run_fault_scenario(check_count, 1, 1)
