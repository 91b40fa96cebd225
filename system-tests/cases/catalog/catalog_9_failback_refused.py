"""Promise: a switchover is refused only for a paused, stale or lagging successor.

Steps: without a group, east follows only ev-*. Home creates and deletes the index `scratch`. Home is killed, east is promoted,
home returns and follows everything with no lag. `POST /_failover/promote` is sent to home three times in 15 s.
Expected: 200, and home leads. Actual: 503 each time, although nothing is paused, stale or missing.
--control omits `scratch`.
"""
import time

from _catalog import IS_CONTROL, promote_cluster, put_documents, run_case, set_follow_patterns, wait_for_count, wait_for_merge

from common import call_api, send_request


def run_steps(cluster, home, east):
    set_follow_patterns(east, ["ev-*"])
    if not IS_CONTROL:
        put_documents(home, "scratch", [0], "home")
    put_documents(home, "ev-orders", range(5), "home")
    wait_for_count(east, "ev-orders", 5)
    if not IS_CONTROL:
        call_api(home, "DELETE", "/scratch")
    time.sleep(1)
    cluster.run_command("kill", "home")
    promote_cluster(east)
    put_documents(east, "ev-orders", range(5, 10), "east")
    cluster.run_command("start", "home")
    wait_for_merge(east)
    wait_for_count(home, "ev-orders", 10)
    for _ in range(3):
        time.sleep(4)
        status, response = send_request(home, "POST", "/_failover/promote", timeout=50)
        if status == 200:
            return False, "the failback succeeded"
    lag = call_api(home, "GET", "/_ccr/stats")["lag_operations"]
    return True, f"3 failbacks were refused at lag_operations {lag}: {status} {response.get('error', {}).get('reason')}"


run_case(run_steps)
