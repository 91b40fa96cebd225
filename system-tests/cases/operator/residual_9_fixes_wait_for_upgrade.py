"""An upgraded node still has search-7 while another node runs the last release.

Promise: the pages of a scroll hold exactly its snapshot, also if the client repeats a request.
Steps: upgrade one of three nodes. Scroll 50 documents through it, discard the third page, and repeat its request.
Expected: 50 documents. Actual: 40.
--control upgrades every node.
"""
import os

from _operations import IS_CONTROL, get_feature_level, run_case, store_events
from _upgrade import start_mixed_cluster, upgrade_nodes

from common import call_api, wait_until


def run_scenario(deployment):
    nodes = start_mixed_cluster(deployment, os.environ["CONVOY_LAST_RELEASE"])
    port = nodes[0].port
    if IS_CONTROL:
        upgrade_nodes(nodes[1:])
        wait_until(lambda: (get_feature_level(port) or 0) >= 3, 60, "feature level 3")
    store_events(port, "orders", range(50))
    call_api(port, "POST", "/orders/_refresh")
    page, hit_count = call_api(port, "POST", "/orders/_search?scroll=1m", {"size": 10, "sort": "serial"}), 0
    while page["hits"]["hits"]:
        hit_count += len(page["hits"]["hits"])
        for _ in range(2 if hit_count == 20 else 1):
            response = call_api(port, "POST", "/_search/scroll", {"scroll": "1m", "scroll_id": page["_scroll_id"]})
        page = response
    return hit_count != 50, f"the scroll returned {hit_count} of 50 documents at feature level {get_feature_level(port)}"


run_case(run_scenario)
