"""A second unfollowed copy repeats the generated ids of a copy that retention has deleted.

Promise: A generated id, a token, and a _seq_no with its _primary_term each name one write.
Steps: east unfollows `orders` and writes a document without an id. A policy deletes that copy, so east follows `orders` again.
East unfollows it again and writes another document. A client deletes the first document by its id, _seq_no and _primary_term.
Expected: the second document stays. Actual: it has the same three values, and is deleted.
--control deletes the first copy with a request.
"""
from _local_indices import IS_CONTROL, put_documents, put_policy, wait_for_count

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def check_generated_ids(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_documents(home, "orders", range(3), "home")
    wait_for_count(east, "orders", 3)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    first = call_api(east, "POST", "/orders/_doc?refresh=true", {"marker": "first"})
    if IS_CONTROL:
        call_api(east, "DELETE", "/orders")
    else:
        put_policy(east, "scratch", "1s")
        call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "scratch"})
    wait_for_count(east, "orders", 3)
    wait_until(lambda: send_request(east, "POST", "/orders/_ccr/unfollow")[0] == 200, 30, "east unfollows orders again")
    second = call_api(east, "POST", "/orders/_doc", {"marker": "second"})
    condition = f"if_seq_no={first['_seq_no']}&if_primary_term={first['_primary_term']}"
    status = send_request(east, "DELETE", f"/orders/_doc/{first['_id']}?{condition}", timeout=70)[0]
    if status not in (200, 404, 409):
        raise RuntimeError(f"the conditional delete got status {status}")
    return first["_id"] == second["_id"], f"generated ids {first['_id']} and {second['_id']}; the delete of the first got {status}"


run_fault_scenario(check_generated_ids, 2, 1)
