#!/usr/bin/env python3
"""An event that a restored leader stored again and then deleted returns with the follower's later generation.

Promise: a merged document is as if both clusters' operations ran in origin order.
Steps: take a snapshot of home's disk, roll the stream over and store an event, which east follows. Cut east off and restore home. Replay the
event, which goes to the first generation, and delete it there. Heal.
Expected: no event. Actual: the copy in the second generation stays.
--control leaves the rollover out, so that both copies are in one generation.
"""
from _merge import IS_CONTROL, create_event, list_generations, read_complete_hits, require_condition, run_case

from common import STREAM_TEMPLATE, call_api, is_writable, wait_until


def is_merged(port):
    state = call_api(port, "GET", "/_failover")
    return state["writable"] and not state["unreconciled_shards"]


def run_scenario(cluster, home, east):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-a")
    read_complete_hits(east, "ev-a")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    if not IS_CONTROL:
        call_api(home, "POST", "/ev-a/_rollover")
    require_condition(create_event(home, "ev-a", "scan", 0)[0]["status"] == 201, "home stores the event")
    require_condition(len(read_complete_hits(east, "ev-a")) == 1, "east holds the event")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(home), 60, "the restored home is writable")
    replay = create_event(home, "ev-a", "scan", 0)[0]
    require_condition(replay["status"] == 201, "the restored home stores the replay")
    call_api(home, "DELETE", f"/{replay['_index']}/_doc/scan")
    cluster.run_command("heal")
    wait_until(lambda: len(list_generations(home, "ev-a")) > 1 or IS_CONTROL, 60, "home has adopted the generation")
    wait_until(lambda: is_merged(home), 60, "home has merged east's tail")
    call_api(home, "POST", "/_failover/accept_loss")
    indices = [hit["_index"] for hit in read_complete_hits(home, "ev-a")]
    return bool(indices), f"the event was deleted in {replay['_index']}, and after the merge it is in {indices}"


run_case(run_scenario, region_count=2)
