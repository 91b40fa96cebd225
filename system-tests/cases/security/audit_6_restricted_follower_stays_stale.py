"""A follower with a restricted certificate stops following for good if it holds a write that the new leader has given up.

Promises: A stale copy serves its prefix and rebuilds. One accept_loss clears incomplete.
Steps: home, east, and a partner that may follow orders. Kill east, write to existing indices, a new one and a new generation, and wait until
the partner has that. Kill home, start and promote east, accept the loss there and on the partner, and write another document to east.
Expected: the partner gets that document, and has the indices and documents of east.
Actual: its copy stays stale and incomplete, and every rebuild fails.
--control kills east only after it has the write too.
"""
from _partner import follow_home, run_partner_scenario
from _security import IS_CONTROL

from common import wait_until


def check_following(cluster, key):
    def get_document(region, document_id):
        return cluster.send_request(region, "GET", f"/orders/_doc/{document_id}", authorization=key if region == "partner" else None)

    def write_document(document_id, followers):
        cluster.call_api("home", "PUT", f"/orders/_doc/{document_id}", {"serial": document_id})
        wait_until(lambda: all(get_document(region, document_id)[0] == 200 for region in followers), 40, f"{followers} have {document_id}")

    def list_indices(region):
        rows = cluster.call_api(region, "GET", "/_cat/indices/orders*?format=json", authorization=key if region == "partner" else None)
        return sorted(row["index"] for row in rows)

    def count_fresh_documents():
        return cluster.send_request("partner", "GET", "/orders*/_count?max_staleness=30s", authorization=key)[1].get("count")

    follow_home(cluster, key)
    cluster.call_api("home", "PUT", "/_index_template/log", {"index_patterns": ["orders-log"], "data_stream": {}})
    cluster.call_api("home", "PUT", "/_data_stream/orders-log")
    cluster.call_api("home", "PUT", "/orders-empty")
    write_document(1, ["east", "partner"])
    if IS_CONTROL:
        write_document(2, ["east", "partner"])
    cluster.run_command("kill", "east-0")
    if not IS_CONTROL:
        write_document(2, ["partner"])
        cluster.call_api("home", "POST", "/orders-log/_rollover")
        for target in ("orders-log", "orders-empty", "orders-new"):
            cluster.call_api("home", "PUT", f"/{target}/_create/lost", {"@timestamp": 1799020800000})
        wait_until(lambda: cluster.send_request("partner", "GET", "/orders*/_count", authorization=key)[1].get("count") == 5,
                   40, "the partner has every write")
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "east-0")
    wait_until(lambda: cluster.send_request("east", "POST", "/_failover/promote")[0] == 200, 60, "east is promoted")
    cluster.call_api("east", "POST", "/_failover/accept_loss")
    cluster.call_api("east", "PUT", "/orders/_doc/3", {"serial": 3})
    # It gets 403 until the partner has mirrored the leader's decision.
    wait_until(lambda: cluster.send_request("partner", "POST", "/_failover/accept_loss", authorization=key)[0] == 200, 25)
    expected_count = 3 if IS_CONTROL else 2
    waited = wait_until(lambda: get_document("partner", 3)[0] == 200, 25)
    status, response = get_document("partner", 3)
    wait_until(lambda: count_fresh_documents() == expected_count, 25)
    document_count, indices = count_fresh_documents(), list_indices("partner")
    return (waited is None or document_count != expected_count or indices != list_indices("east"),
            f"the partner answers a get of the new leader's document with {status} and {response.get('_freshness')}, "
            f"and counts {document_count} of {expected_count} documents in {indices}")


run_partner_scenario(check_following)
