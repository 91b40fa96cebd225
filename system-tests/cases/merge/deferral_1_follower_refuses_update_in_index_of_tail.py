"""After a failover, a follower answers 400 to an update whose backing index only the former leader has.

Promise: Until the former leader's tail is merged, an update that is no upsert waits if its document is absent, and then runs or gets 503.
A follower forwards a write and returns the leader's answer.
Steps: home is cut off, rolls a stream over and stores an event. East is promoted, and west follows it. West gets an update of the event, in the
index that its 201 named. Home returns while the update may wait.
Expected: 200 or 503. Actual: 400 invalid_index_name_exception at once.
--control sends the update to the new leader.
"""
import concurrent.futures

from _merge import IS_CONTROL, create_event, heal_and_merge, isolate_home, read_complete_hits, require_condition, run_case, wait_for_new_leader
from common import STREAM_TEMPLATE, call_api, send_request, wait_until


def check_update(cluster, home, east, west):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_event(home, "ev-a", "shared", 0)
    for port in (east, west):
        read_complete_hits(port, "ev-a")
    isolate_home(cluster)
    call_api(home, "POST", "/ev-a/_rollover")
    event, _ = create_event(home, "ev-a", "1", 1)
    require_condition(event["status"] == 201, f"home stores the event: {event}")
    leader, follower = wait_for_new_leader(east, west)
    wait_until(lambda: send_request(follower, "PUT", "/probe/_doc/1", {})[0] in (200, 201), 60, "the follower forwards to the new leader")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        update = executor.submit(send_request, leader if IS_CONTROL else follower, "POST", f"/{event['_index']}/_update/1?timeout=100s",
                                 {"doc": {"note": "closed"}}, 120)
        concurrent.futures.wait([update], 5)
        heal_and_merge(cluster, leader)
    status, response = update.result()
    return status in (400, 404), f"the update got {status} {response.get('error', {}).get('type', '')}"


run_case(check_update)
