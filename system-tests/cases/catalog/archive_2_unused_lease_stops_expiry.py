#!/usr/bin/env python3
"""A lease that a new leader added for a paused follower never advances, so a generation outlasts its retention by 12 hours.

Promise: an expired generation is kept only until "the successor follows again" (lifecycle.md).
Steps: every region holds a rolled-over generation. West pauses the stream, and home switches over to east, which then freezes that
generation. West resumes and catches up. The policy's min_age becomes 1 s.
Expected: east deletes the generation.
Actual: it stays, with green health and no problem in _ilm/explain.
--control resumes before the generation is frozen.
"""
import time

from common import Cluster, call_api, count_documents, log_message, wait_until, write_events
from scenarios import IS_CONTROL, promote_region, put_policy, put_stream_template, require_condition, run_case, wait_for_merge

GENERATION = ".ds-ev-a-000001"


def check_expiry(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    def wait_for_events(ports: tuple[int, ...], expected_count: int) -> None:
        wait_until(lambda: all(count_documents(port, "ev-a", "max_staleness=0")[1] == expected_count for port in ports), 90,
                   f"{ports} have {expected_count} events")

    def resume_west() -> None:
        call_api(west, "POST", "/ev-a/_ccr/resume_follow")
        wait_for_events((west,), 20)

    put_policy(home, "hourly", "30d")
    put_stream_template(home, "ev", "hourly")
    require_condition(len(write_events(home, "ev-a", range(10))) == 10, "home acknowledges the events")
    call_api(home, "POST", "/ev-a/_rollover")
    wait_for_events((east, west), 10)
    call_api(west, "POST", "/ev-a/_ccr/pause_follow")
    promote_region(east)
    wait_for_merge(east)
    require_condition(len(write_events(east, "ev-a", range(10, 20))) == 10, "east acknowledges the events")
    wait_for_events((home,), 20)
    if IS_CONTROL:
        resume_west()
    call_api(east, "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
    time.sleep(15)
    log_message(call_api(east, "GET", f"/{GENERATION}/_checkpoints"))
    log_message(call_api(east, "GET", "/_failover"))
    if not IS_CONTROL:
        resume_west()
    put_policy(east, "hourly", "1s")
    waited_seconds = wait_until(lambda: count_documents(east, GENERATION)[0] == 404, 40)
    if waited_seconds is not None:
        return False, f"east deleted the generation after {waited_seconds} s"
    return True, (f"40 s after west caught up, east still has the expired generation; health is {call_api(east, 'GET', '/_cluster/health')['status']}, "
                  f"and _ilm/explain has {call_api(east, 'GET', f'/{GENERATION}/_ilm/explain')}")


run_case(check_expiry)
