"""history-10: after a switchover, reads show both copies of a retried event and do not report incomplete.

A create waits for home's fsync while east is promoted, so it gets 503 and commits later. Its producer sends it to east.
--control lets the create commit before the switchover.
"""
import concurrent.futures
import sys
import time

from common import call_api, count_documents, log_message, send_request, wait_until
from faults import create_streams, run_fault_scenario, set_fsync_delay

IS_CONTROL = "--control" in sys.argv
OBSERVED_SECONDS = 20


def retry_event(cluster):
    [stream] = create_streams(cluster, 1)
    home_port, east_port = cluster.get_port("home"), cluster.get_port("east")
    wait_until(lambda: count_documents(east_port, stream, "max_staleness=0")[0] == 200, 30, "east is fresh")

    def create_event(port):
        return send_request(port, "PUT", f"/{stream}/_create/scan-1?timeout=10s", {"@timestamp": 1799020800000})[0]

    # The longer round trip lengthens the time for which home holds both copies.
    cluster.run_command("link", "home", "east", "--round-trip", "300ms")
    if not IS_CONTROL:
        set_fsync_delay(cluster, "home-0", 8000, "/wal/")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first_attempt = executor.submit(create_event, home_port)
        time.sleep(0.5)
        call_api(east_port, "POST", "/_failover/promote")
        set_fsync_delay(cluster, "home-0", 0, "/wal/")
        log_message("the attempts got", first_attempt.result(), "and", create_event(east_port))
    duplicate_reads = []
    deadline = time.monotonic() + OBSERVED_SECONDS
    while time.monotonic() < deadline:
        for region, port in (("home", home_port), ("east", east_port)):
            status, count, freshness = count_documents(port, stream)
            if status == 200 and count > 1 and not freshness["incomplete"]:
                duplicate_reads.append((region, round(time.monotonic(), 2), freshness))
        time.sleep(0.005)
    log_message("first and last", duplicate_reads[:1], duplicate_reads[-1:])
    return bool(duplicate_reads), f"{len(duplicate_reads)} counts had two copies of the event without incomplete"


run_fault_scenario(retry_event, 2, 1, library="fsync")
