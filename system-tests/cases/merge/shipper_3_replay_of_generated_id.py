"""A replay under its generated id duplicates an event that only the former leader held.

Promise: A create that is replayed with the same id and @timestamp is stored once, across failovers. Tail recovery removes the earlier copy.
Steps: cut home off, and write 20 events without ids to it, with a rollover after 10. Read its hits, and promote east.
Create each hit in east with its _id and _source, as elasticdump does with --bulkAction=create.
End the partition, wait for the merge, and repeat the creates.
Expected: 30 events. Actual: 50, with 30 distinct ids, in a complete read.
--control gives the events client ids. --accept-loss gives home up before the replay.
"""
import json
import sys

from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, is_reconciled, is_writable, wait_until, write_events
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
STREAM = "ev-scans"


def check_replay(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, STREAM, range(10), IS_CONTROL)
    wait_until(lambda: count_documents(east, STREAM)[1] == 10, 60, "east has the first 10 events")
    cluster.run_command("partition", "home", "east")
    write_events(home, STREAM, range(10, 20), IS_CONTROL)
    call_api(home, "POST", f"/{STREAM}/_rollover")
    write_events(home, STREAM, range(20, 30), IS_CONTROL)
    wait_until(lambda: count_documents(home, STREAM)[1] == 30, 60, "home has 30 events")
    hits = call_api(home, "GET", f"/{STREAM}/_search?size=100")["hits"]["hits"]
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 60, "east takes writes")
    if "--accept-loss" in sys.argv:
        call_api(east, "POST", "/_failover/accept_loss")
    body = "".join(json.dumps({"create": {"_id": hit["_id"]}}) + "\n" + json.dumps(hit["_source"]) + "\n" for hit in hits)
    statuses = sorted(item["create"]["status"] for item in call_api(east, "POST", f"/{STREAM}/_bulk?timeout=2s", body)["items"])
    if not set(statuses) <= {201, 409, 503}:
        raise RuntimeError(f"the replay got the statuses {statuses}")
    cluster.run_command("heal")
    wait_until(lambda: call_api(east, "GET", "/_failover")["excluded_members"] == [], 90, "home is a member")
    wait_until(lambda: is_reconciled(east) and count_documents(east, STREAM, "max_staleness=0")[0] == 200, 90, "east has merged the tail")
    call_api(east, "POST", f"/{STREAM}/_bulk", body)
    ids = [hit["_id"] for hit in call_api(east, "GET", f"/{STREAM}/_search?size=100&max_staleness=0")["hits"]["hits"]]
    return len(ids) != 30, f"a complete read has {len(ids)} events with {len(set(ids))} distinct ids"


run_fault_scenario(check_replay, 2, 1)
