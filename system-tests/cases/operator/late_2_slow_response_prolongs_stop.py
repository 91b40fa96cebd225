"""After one slow write, SIGTERM takes twice that write's duration, although no write is in progress.

Promise: On SIGTERM a node gives requests in progress 5 s to finish and then a 503, and hands its primaries over (operations.md).
Steps: block the fsyncs of the leader's write-ahead log for 20 s during a write that a follower forwards. Send a second write, which succeeds at once.
Start a health request that waits for a missing node, and send SIGTERM to the follower.
Expected: the health request ends after about 5 s. Actual: the node waits for the lease of the second, answered write, which lasts over 40 s.
--control does not block the fsyncs.
"""
import concurrent.futures
import signal
import sys
import time

from common import Cluster, call_api, count_documents, log_message, send_request, wait_until
from faults import FSYNC_HANG, run_fault_scenario, set_fsync_delay

IS_CONTROL = "--control" in sys.argv
STALL_SECONDS = 20
MAX_DRAIN_SECONDS = 20


def check_stop(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/S1", {"status": "ordered"})
    wait_until(lambda: count_documents(east, "orders")[1] == 1, 60, "east has the document")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        set_fsync_delay(cluster, "home-0", 0 if IS_CONTROL else FSYNC_HANG, "/wal/")
        slow_write = executor.submit(call_api, east, "PUT", "/orders/_doc/S1", {"status": "packed"})
        time.sleep(STALL_SECONDS)
        set_fsync_delay(cluster, "home-0", 0, "/wal/")
        slow_write.result()
        call_api(east, "PUT", "/orders/_doc/S1", {"status": "loaded"})

        health_request = executor.submit(send_request, east, "GET", "/_cluster/health?wait_for_nodes=2&timeout=90s", timeout=100)
        time.sleep(2)
        start = time.monotonic()
        cluster.signal_members("east-0", signal.SIGTERM)
        log_message("health:", health_request.result())
        drain_seconds = time.monotonic() - start
    return drain_seconds > MAX_DRAIN_SECONDS, f"the request in progress ended {drain_seconds:.1f} s after SIGTERM"


run_fault_scenario(check_stop, 2, 1, "fsync")
