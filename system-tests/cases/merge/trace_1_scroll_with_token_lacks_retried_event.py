"""A scroll that is opened with min_checkpoint answers 200 with neither copy of the token's event.

Promise: A read with min_checkpoint holds the write that returned the token, in any region and epoch, or gets 503.
Steps: home is cut off and acknowledges an event. East is promoted. A scroll with the event's token waits on east. Meanwhile the
producer replays the event on east, and home returns, so that the merge removes the first copy.
Expected: 503, or the event. Actual: 200 without a hit, while a plain search that was sent at the same time has the event.
--control replays the event before the scroll is sent.
This case depends on timing. The merge must end within the 10 s for which a read waits.
"""
import concurrent.futures
import os
import signal
import time

from _merge import IS_CONTROL, create_event, read_complete_hits, require_condition, run_case, search_hits
from common import STREAM_TEMPLATE, call_api, is_writable, wait_until

STREAMS = [f"ev-{number}" for number in range(12)]


def check_scrolls(cluster, home, east):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    for stream in STREAMS:
        create_event(home, stream, "shared", 0)
        require_condition(len(read_complete_hits(east, stream)) == 1, f"east follows {stream}")
    cluster.run_command("partition", "home", "east")

    def create_events(port):
        results = {stream: create_event(port, stream, "retried", 1) for stream in STREAMS}
        require_condition(all(item["status"] == 201 for item, _ in results.values()), f"port {port} stores the events: {results}")
        return {stream: token for stream, (_, token) in results.items()}

    tokens = create_events(home)
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east) and search_hits(east, "ev-*", "max_staleness=0&allow_incomplete=true")[0] == 200, 40, "east leads")
    # A signal lets home return at once, whereas a command can take seconds.
    cluster.run_command("pause", "home-0")
    cluster.run_command("heal")
    if IS_CONTROL:
        create_events(east)
    with concurrent.futures.ThreadPoolExecutor(2 * len(STREAMS)) as executor:
        reads = [[executor.submit(search_hits, east, stream, f"q=_id:retried&min_checkpoint={tokens[stream]}{parameter}") for stream in STREAMS]
                 for parameter in ("&scroll=1m", "")]
        # Lets the first attempt of each scroll pin the write index.
        time.sleep(1)
        if not IS_CONTROL:
            create_events(east)
        os.kill(cluster.list_nodes("home")[0]["pid"], signal.SIGCONT)
    scrolls, searches = ([(read.result()[0], len(read.result()[1])) for read in group] for group in reads)
    require_condition(any(status == 200 for status, _ in scrolls), f"the merge ends while a scroll waits: {scrolls}")
    return (200, 0) in scrolls + searches, f"(status, hit count) of the scrolls: {scrolls}; of the plain searches: {searches}"


run_case(check_scrolls, region_count=2)
