"""A repeated _delete_by_query with refresh=true succeeds while a serving copy still shows the matches.

Promise: A write with refresh is answered once every serving copy shows it. A repeated _delete_by_query also stands for the earlier deletions.
Steps: the link between a primary and one backup is slow. A client's _delete_by_query?refresh=true still waits for that backup when its deletes have
committed, and the client repeats it.
Expected: after the 200, no node counts a match. Actual: the backup counts all of them.
--control waits for the first request, and does not repeat it.
This case depends on timing. The repetition must end within the delay of the link.
"""
import concurrent.futures

from _writes import IS_CONTROL, list_copies, split_by_raft_role, wait_for_green
from common import call_api, count_documents, run_scenario, send_request, wait_until


def check_refresh(cluster):
    raft_leader, others = split_by_raft_role(cluster)
    port = cluster.get_port(raft_leader)
    for number in range(12):
        index = f"orders-{number}"
        call_api(port, "POST", f"/{index}/_bulk?refresh=true", '{"index":{}}\n{}\n' * 5)
        wait_for_green(port)
        primary = next(copy["node"] for copy in list_copies(port, index) if copy["role"] == "primary")
        if primary != raft_leader:
            break
    else:
        raise RuntimeError("every primary is on the Raft leader")
    backup = next(name for name in others if name != primary)
    cluster.run_command("link", primary, backup, "--round-trip", "4s")
    request = (port, "POST", f"/{index}/_delete_by_query?refresh=true", {"query": {"match_all": {}}}, 60)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        first = executor.submit(send_request, *request)
        wait_until(lambda: count_documents(port, index)[1] == 0, 30, "the deletes have committed")
        status, response = first.result() if IS_CONTROL else send_request(*request)
        count = count_documents(cluster.get_port(backup), index, "preference=_local")
    return status == 200 and bool(count[1]), f"the request got {status} with deleted={response.get('deleted')}, and the backup then counted {count}"


run_scenario(check_refresh, region_count=1, node_count=3)
