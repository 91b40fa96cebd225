#!/usr/bin/env python3
"""Promise: after a restore and `mark_restored`, the other clusters return every write that they hold.

Steps: start home and east on $CONVOY_PREVIOUS, and back up home's disk. Write 200 events to a new index, which east follows.
Upgrade both, and wait for feature level 2. Restore home from the backup while it is cut off from east, and send it
`mark_restored` as the runbook says. Create an index on home, and heal the link.
Expected: east keeps the 200 events, of which it holds the only copy.
Actual: east deletes the index.
--control takes the backup and writes the events after the upgrade. --last-release starts on $CONVOY_LAST_RELEASE instead.
"""
import os
import sys

from _operations import IS_CONTROL, get_count, get_feature_level, run_case, store_events

from common import count_documents, log_message, send_request, wait_until


def run_steps(deployment):
    release, old_level = ("CONVOY_LAST_RELEASE", 2) if "--last-release" in sys.argv else ("CONVOY_PREVIOUS", 1)
    cluster = deployment.start_local_cluster(2, 1, os.environ[release])
    home, east = cluster.get_port("home"), cluster.get_port("east")
    store_events(home, "before", range(10))
    wait_until(lambda: get_count(east, "before") == 10, 30, "east follows the index before")

    def back_up_and_write():
        cluster.run_command("pause", "home-0")
        cluster.save_data("home")
        cluster.run_command("resume", "home-0")
        store_events(home, "after", range(200))
        wait_until(lambda: get_count(east, "after") == 200, 30, "east follows the index after")

    if not IS_CONTROL:
        back_up_and_write()
    cluster.run_command("down")
    cluster.run_command("up")
    wait_until(lambda: all((get_feature_level(port) or 0) > old_level for port in (home, east)), 60, "the feature level rises")
    if IS_CONTROL:
        back_up_and_write()
    wait_until(lambda: get_count(east, "after") == 200, 30, "east serves the index after")

    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("start", "home-0")
    status, response = send_request(home, "POST", "/_failover/mark_restored")
    log_message("mark_restored at feature level", get_feature_level(home), status, response)
    log_message("index creation", send_request(home, "PUT", "/unrelated"))
    cluster.run_command("heal")
    wait_until(lambda: count_documents(east, "after")[0] == 404 or get_count(home, "after") == 200, 50)
    is_kept = wait_until(lambda: 200 in (get_count(east, "after"), get_count(home, "after")), 15)
    return not is_kept, (f"mark_restored got {status}; (status, count of 200) on east {count_documents(east, 'after')[:2]}, "
                         f"on home {count_documents(home, 'after')[:2]}")


run_case(run_steps)
