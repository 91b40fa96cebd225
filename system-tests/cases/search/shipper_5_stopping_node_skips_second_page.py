"""A node that stops answers 503 to a scroll's first id although the position advances, so the retry skips the second page.

Promise: After an error, the same id returns the same page. Only after a 404 or no response is the first id unsafe to repeat.
Steps: one node holds the position of a scroll over two pages. Another, behind a slow link, gets the request for the second page and then SIGTERM.
The client repeats a request that gets 503 on the third node, as the Java clients do.
Expected: all 20 documents, or a 404. Actual: 503, and then an empty page with 200, which ends the scroll at 10 documents.
--control sends no SIGTERM. This case depends on timing.
"""
import concurrent.futures
import signal
import time

from common import Cluster, call_api, log_message, send_request
from faults import get_raft_leader, list_node_names
from scenarios import IS_CONTROL, run_case

PAGE_SIZE = 10
# A node aborts its requests 5 s after SIGTERM. The first round trip loads the position, and the second one stores it.
ROUND_TRIP_MILLIS = 3400


def check_second_page(cluster: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "POST", "/orders/_bulk?refresh", '{"index": {}}\n{"depot": 1}\n' * 2 * PAGE_SIZE)
    call_api(port, "GET", "/_cluster/health?wait_for_status=green&timeout=60s")
    copy_node = get_raft_leader(cluster)
    position_node, stopping_node = (name for name in list_node_names(cluster) if name != copy_node)

    def start_scroll() -> dict[str, str]:
        path = f"/orders/_search?scroll=5m&size={PAGE_SIZE}&preference=_only_nodes:{copy_node}"
        return {"scroll_id": call_api(cluster.get_port(position_node), "POST", path)["_scroll_id"], "scroll": "5m"}

    def read_page(node_name: str, body: dict[str, str]) -> tuple[int, dict]:
        return send_request(cluster.get_port(node_name), "POST", "/_search/scroll", body, timeout=60)

    # A connection that is first opened over the slow link times out.
    read_page(stopping_node, start_scroll())
    warm_up_body, body = start_scroll(), start_scroll()
    cluster.run_command("link", position_node, stopping_node, "--round-trip", f"{ROUND_TRIP_MILLIS}ms")
    read_page(stopping_node, warm_up_body)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        request = executor.submit(read_page, stopping_node, body)
        time.sleep(0.3)
        if not IS_CONTROL:
            cluster.signal_members(stopping_node, signal.SIGTERM)
        status, response = request.result()
    log_message("request for the second page:", status, response.get("error", {}).get("reason", ""))
    if status == 503:
        time.sleep(ROUND_TRIP_MILLIS / 1000)
        status, response = read_page(copy_node, body)
    hit_count = len(response.get("hits", {}).get("hits", []))
    return status == 200 and hit_count != PAGE_SIZE, f"the second page has status {status} and {hit_count} of {PAGE_SIZE} hits"


run_case(check_second_page, 1, 3)
