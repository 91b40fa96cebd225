"""A read with the token of an event's deletion shows that event while a merge runs.

Promise: A read with min_checkpoint holds the token's write, whatever `incomplete` says. A delete that finds one copy of an event deletes the event.
Steps: home is cut off and acknowledges an event. East is promoted, stores the producer's replay, and deletes it. Home returns, while a client
searches east with the token of the delete.
Expected: no hit, or 503. Actual: 200 with the event, from the import of the tail until the removal of duplicates.
--control starts the searches after the merge.
This case depends on timing. A search must fall between the import and the removal.
"""
import collections
import concurrent.futures

from _merge import IS_CONTROL, create_event, heal_and_merge, read_complete_hits, require_condition, run_case, search_hits
from common import STREAM_TEMPLATE, call_api, is_writable, wait_until


def check_reads(cluster, home, east):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_event(home, "ev-a", "shared", 0)
    read_complete_hits(east, "ev-a")
    cluster.run_command("partition", "home", "east")
    first, _ = create_event(home, "ev-a", "retried", 1)
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 40, "east is writable")
    replay, _ = create_event(east, "ev-a", "retried", 1)
    require_condition(first["status"] == replay["status"] == 201, f"both leaders store the event: {first}, {replay}")
    token = call_api(east, "DELETE", f"/{replay['_index']}/_doc/retried")["_checkpoint"]
    results = collections.Counter()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        merge = executor.submit(heal_and_merge, cluster, east)
        if IS_CONTROL:
            merge.result()
        while not results or not merge.done():
            status, hits = search_hits(east, "ev-a", f"q=_id:retried&min_checkpoint={token}")
            results[status, len(hits)] += 1
    merge.result()
    return (200, 1) in results, f"searches by (status, hit count): {dict(results)}"


run_case(check_reads, region_count=2)
