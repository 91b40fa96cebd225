"""After a failover, an update whose index only the former leader has does not wait for that index, but tries to create it.

Promise: Until the former leader's tail is merged, an update that is no upsert waits if its document is absent, and then runs or gets 503.
Steps: home is cut off. It rolls a stream over and stores an event, and it creates `orders` with two shards and stores an order. East is
promoted and gets an update of each. Home returns while they may wait.
Expected: 200 for both. Actual: the event's update gets 400 invalid_index_name_exception at once. The order's creates an empty `orders`, so
the merge renames the real index, and the update gets 404.
--control sends the updates after the merge.
"""
import concurrent.futures

from _merge import IS_CONTROL, create_event, heal_and_merge, read_complete_hits, require_condition, run_case
from common import STREAM_TEMPLATE, call_api, is_writable, send_request, wait_until


def check_updates(cluster, home, east):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_event(home, "ev-a", "shared", 0)
    read_complete_hits(east, "ev-a")
    cluster.run_command("partition", "home", "east")
    call_api(home, "POST", "/ev-a/_rollover")
    event, _ = create_event(home, "ev-a", "1", 1)
    require_condition(event["status"] == 201, f"home stores the event: {event}")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 2}})
    call_api(home, "PUT", "/orders/_doc/1", {"note": "open"})
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 40, "east is writable")
    if IS_CONTROL:
        heal_and_merge(cluster, east)
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        updates = [executor.submit(send_request, east, "POST", f"/{index}/_update/1?timeout=100s", {"doc": {"note": "closed"}}, 120)
                   for index in (event["_index"], "orders")]
        concurrent.futures.wait(updates, 3)
        heal_and_merge(cluster, east)
    results = [(status, response.get("error", {}).get("type")) for status, response in (update.result() for update in updates)]
    orders = [(hit["_index"], hit["_source"]) for hit in read_complete_hits(east, "orders*")]
    return any(status in (400, 404) for status, _ in results), f"the updates of the event and the order got {results}; orders* has {orders}"


run_case(check_updates, region_count=2)
