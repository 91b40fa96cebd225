"""After a pause of 8 s, an idle leader refuses forwarded bulks with 429 for a minute, because expired forwarded writes keep their memory.

Promise: A node answers 429 while a heap budget is exhausted by requests in progress. A pause ends without an operator.
Steps: pause home's node, and send bulks through east. After their 503s, resume the node. Repeat one bulk through east until it is acknowledged.
Expected: that takes a few seconds, as on release 0.4.0. Actual: home holds the expired bulks until their timeout, and answers 429 meanwhile.
--control sends no bulk during the pause.
"""
import concurrent.futures
import signal
import time

from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, log_message, send_request, wait_until
from scenarios import IS_CONTROL, require_condition, run_case

BULK_COUNT = 24
MAX_RECOVERY_SECONDS = 35
BULK_BODY = ('{"create":{}}\n{"@timestamp":1799020800000,"note":"' + "pallet " * 140 + '"}\n') * 2000


def send_bulk(port: int) -> int:
    """Returns the highest status of the response and its items."""
    status, response = send_request(port, "POST", "/ev-0/_bulk", BULK_BODY, timeout=100)
    items = [item["create"] for item in response.get("items", [])]
    worst = max([{"status": status, **response}, *items], key=lambda result: result["status"])
    if worst["status"] == 429:
        log_message(worst["error"]["reason"])
    return worst["status"]


def check_recovery(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_index_template/events", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-0")
    wait_until(lambda: count_documents(east, "ev-0")[0] == 200, 60, "east has the stream")
    wait_until(lambda: send_bulk(east) == 201, 60, "east forwards a bulk")
    cluster.signal_members("home-0", signal.SIGSTOP)
    try:
        with concurrent.futures.ThreadPoolExecutor(BULK_COUNT) as executor:
            requests = [executor.submit(send_bulk, east) for _ in range(0 if IS_CONTROL else BULK_COUNT)]
            time.sleep(8)
        statuses = [request.result() for request in requests]
        log_message("statuses during the pause:", statuses)
        require_condition(set(statuses) <= {429, 503}, "no bulk is acknowledged during the pause")
    finally:
        cluster.signal_members("home-0", signal.SIGCONT)
    time.sleep(3)
    recovery_seconds = wait_until(lambda: send_bulk(east) == 201 or time.sleep(2), 120, "a bulk is acknowledged")
    return recovery_seconds > MAX_RECOVERY_SECONDS, f"the first bulk after the pause was acknowledged after {recovery_seconds} s"


run_case(check_recovery, 2, 1)
