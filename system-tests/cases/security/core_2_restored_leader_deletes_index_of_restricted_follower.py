"""A restored leader makes a follower with a restricted certificate delete the only copy of every index that the backup lacks.

Promise: A restricted follower keeps the writes that its leader lost readable, and names their indices, until its own accept_loss.
Steps: back up home. Create orders-new and a second generation of a stream, which west copies. Restore home, and send it mark_restored.
Expected: west still returns all documents. Actual: it has deleted the index and the generation.
--control cuts west off until home has got mark_restored.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, log_message, run_scenario, send_request, wait_until


def check_restore(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster, ("west",))
    home, west = ports["home"], ports["west"]
    retry_request(home, "PUT", "/_index_template/events", {"index_patterns": ["orders-events"], "data_stream": {}})
    retry_request(home, "PUT", "/orders-events/_create/1", {"@timestamp": 1799020800000})
    wait_until(lambda: search_ids(west, "orders*")[1], TIMEOUT_SECONDS, "west follows")
    cluster.run_command("kill", "home-0")
    cluster.save_data("home")
    cluster.run_command("start", "home-0")
    retry_request(home, "POST", "/orders-events/_rollover")
    retry_request(home, "PUT", "/orders-events/_create/2", {"@timestamp": 1799020800001})
    retry_request(home, "PUT", "/orders-new/_doc/3", {"serial": 3})
    wait_until(lambda: len(search_ids(west, "orders*")[1]) == 3, TIMEOUT_SECONDS, "west has all documents")
    expected = set(search_ids(west, "orders*")[1])

    def list_missing_ids() -> list[str]:
        status, ids = search_ids(west, "orders*")
        return sorted(expected - set(ids)) if status == 200 else []

    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    if IS_CONTROL:
        cluster.add_partition("home", "west")
    cluster.run_command("start", "home-0")
    wait_until(list_missing_ids, 3)
    retry_request(home, "POST", "/_failover/mark_restored")
    wait_until(lambda: send_request(home, "GET", "/_failover")[1].get("epoch", 0) > 1, TIMEOUT_SECONDS, "home has begun an epoch")
    cluster.run_command("heal")
    retry_request(home, "PUT", "/orders-later/_doc/4", {"serial": 4})
    wait_until(lambda: search_ids(west, "orders-later")[1], TIMEOUT_SECONDS, "west follows again")
    for path in ("/_cluster/health", "/_snapshot/deleted/*"):
        log_message("west:", path, send_request(west, "GET", path))
    missing_ids = list_missing_ids()
    return bool(missing_ids), f"west lacks {missing_ids}; home returns {search_ids(home, 'orders*')[1]}"


run_scenario(check_restore)
