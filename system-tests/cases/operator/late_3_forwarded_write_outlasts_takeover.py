"""If the leader was slow before it went dark, a client of a follower is blocked for over a minute, long after the takeover.

Promise: A follower takes over writes within a minute of home going dark.
Steps: one client writes through east, one request at a time, and repeats each after a 503. Block the fsyncs of home's write-ahead log for 35 s
during one write. After its acknowledgement, pause home.
Expected: the next write is acknowledged soon after the takeover. Actual: east holds its 503 until the lease ends, which takes 75 s.
--control does not block the fsyncs.
"""
import concurrent.futures
import signal
import sys
import time

from common import Cluster, call_api, count_documents, is_writable, log_message, send_request, wait_until
from faults import FSYNC_HANG, run_fault_scenario, set_fsync_delay

IS_CONTROL = "--control" in sys.argv
STALL_SECONDS = 35
MAX_OUTAGE_SECONDS = 60


def put_status(port: int, status: str) -> None:
    def try_write() -> bool:
        response_status, response = send_request(port, "PUT", "/orders/_doc/S1", {"status": status}, timeout=120)
        log_message(status, response_status, response.get("error", {}).get("reason", ""))
        return response_status == 200

    wait_until(try_write, 150, f"{status} is acknowledged")


def check_takeover(cluster: Cluster) -> tuple[bool, str]:
    home, east, west = (cluster.get_port(region) for region in ("home", "east", "west"))
    wait_until(lambda: is_writable(home), 90, "home is writable")
    call_api(home, "PUT", "/orders/_doc/S1", {"status": "ordered"})
    wait_until(lambda: all(count_documents(port, "orders")[1] == 1 for port in (east, west)), 60, "the followers have the document")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        set_fsync_delay(cluster, "home-0", 0 if IS_CONTROL else FSYNC_HANG, "/wal/")
        slow_write = executor.submit(put_status, east, "packed")
        time.sleep(STALL_SECONDS)
        set_fsync_delay(cluster, "home-0", 0, "/wal/")
        slow_write.result()

        start = time.monotonic()
        cluster.signal_members("home", signal.SIGSTOP)
        try:
            next_write = executor.submit(put_status, east, "loaded")
            takeover_seconds = wait_until(lambda: is_writable(east) or is_writable(west), 90, "a follower takes over")
            next_write.result()
            outage_seconds = time.monotonic() - start
        finally:
            cluster.signal_members("home", signal.SIGKILL)
    return outage_seconds > MAX_OUTAGE_SECONDS, f"the takeover took {takeover_seconds} s, and the client's write {outage_seconds:.1f} s"


run_fault_scenario(check_takeover, 3, 1, "fsync")
