"""A snapshot with an entry of the conflict stream."""
from common import Cluster, call_api, count_documents, is_reconciled, is_writable, wait_until
from snapshots import register_repository


def count_conflicts(port: int) -> int:
    """Returns -1 if the request fails."""
    status, count, _ = count_documents(port, "convoy-conflicts", "max_staleness=0")
    return count if status == 200 else -1


def take_snapshot_with_conflict(cluster: Cluster) -> int:
    """Takes `backups/nightly`, with the index `orders` and one entry for it. Returns the port of the leader."""
    home, east = cluster.get_port("home"), cluster.get_port("east")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/orders/_doc/1", {"status": "new"})
    wait_until(lambda: count_documents(east, "orders", "max_staleness=0")[1] == 1, 60, "east has the document")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/1", {"status": "paid"})
    call_api(east, "POST", "/_failover/promote")
    call_api(east, "PUT", "/orders/_doc/1", {"status": "cancelled"})
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east) and count_conflicts(east) == 1, 90, "the merge has stored the conflict entry")
    register_repository(cluster, "east")
    call_api(east, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    return east
