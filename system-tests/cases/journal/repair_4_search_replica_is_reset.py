"""A shard's only voter returns from a snapshot of its current boot, and a running search replica discards the later writes.

Promise: An acknowledged write survives, and a shard that may lack one is quarantined.
Steps: an index has one voter and one search replica. Take a snapshot of the voter's node after 100 documents, and write 100 more,
which the search replica gets. Kill the voter's node, and start it from the snapshot.
Expected: 200 documents, or health that is not green. Actual: 100, complete and green.
--control starts the node on its own disk.
"""
from _journal import IS_CONTROL, index_documents, save_snapshot

from common import Cluster, call_api, count_documents, send_request, wait_until
from faults import get_health, run_fault_scenario


def check_search_replica(cluster: Cluster) -> tuple[bool, str]:
    def list_copies() -> list[dict]:
        status, copies = send_request(port, "GET", "/_cat/shards/accounts?format=json")
        return copies if status == 200 else []

    def store_accounts(serials: range) -> None:
        index_documents(port, "accounts", {serial: {"serial": serial} for serial in serials}, "refresh=true")
        wait_until(lambda: [copy.get("docs") for copy in list_copies()] == [str(serials.stop)] * 2, 60, "both copies have the documents")

    port = cluster.get_port("home-0")
    call_api(port, "PUT", "/accounts", {"settings": {"number_of_shards": 1, "number_of_replicas": 0, "number_of_search_replicas": 1}})
    store_accounts(range(100))
    voter_name = next(copy["node"] for copy in list_copies() if copy["prirep"] == "p")
    port = cluster.get_port("home-1" if voter_name == "home-0" else "home-0")
    save_snapshot(cluster, voter_name)
    store_accounts(range(100, 200))
    cluster.run_command("kill", voter_name)
    if not IS_CONTROL:
        cluster.restore_data(voter_name)
    cluster.run_command("start", voter_name)
    wait_until(lambda: count_documents(port, "accounts", "max_staleness=0")[0] == 200 and get_health(port) == "green", 60)
    status, document_count, freshness = count_documents(port, "accounts", "max_staleness=0")
    health = get_health(port)
    return status == 200 and document_count < 200 and health == "green", (
        f"status {status}, {document_count} of 200 acknowledged documents, health {health}, {freshness}")


run_fault_scenario(check_search_replica, 1, 3)
