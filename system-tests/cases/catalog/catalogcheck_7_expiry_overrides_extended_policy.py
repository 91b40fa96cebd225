"""A former leader's retention deletes an index on the new leader, which has extended its policy.

Promise: No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
Steps: east is promoted during a partition, and extends the policy of `orders` to 365 d before the index expires. Home deletes its copy
by the former policy, and a write creates the name again. Home returns.
Expected: the 5 documents stay. Actual: the merge deletes them.
--control omits home's write.
"""
from _unfollowed import IS_CONTROL, list_kept_markers, merge_home, promote_east, put_documents, put_policy, wait_for_count

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def check_retention(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_policy(home, "retain", "25s")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "retain"}})
    expected = put_documents(home, "orders", range(5), "old")
    wait_for_count(east, "orders", 5)
    promote_east(cluster)
    put_policy(east, "retain", "365d")
    if send_request(home, "GET", "/orders")[0] != 200:
        raise RuntimeError("orders expired before the policy was extended")
    wait_until(lambda: send_request(home, "GET", "/orders")[0] == 404, 60, "home's retention deletes orders")
    if not IS_CONTROL:
        put_documents(home, "orders", [9], "new")
    merge_home(cluster)
    wait_until(lambda: not expected <= list_kept_markers(east, "orders"), 3)
    lost = expected - list_kept_markers(east, "orders")
    return bool(lost), f"{len(lost)} of 5 documents with a 365 d retention are deleted"


run_fault_scenario(check_retention, 2, 1)
