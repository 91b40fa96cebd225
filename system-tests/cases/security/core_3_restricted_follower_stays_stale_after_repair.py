"""After _repair?accept_data_loss=true on the leader, a follower with a restricted certificate stays stale for good.

Promise: A restricted follower keeps the writes that its leader lost, and reports stale, until its own accept_loss. It then follows again.
Steps: home acknowledges writes, which west copies. Kill home and corrupt the end of its log. Accept the loss with _repair, write again,
and send accept_loss to home and to west.
Expected: west returns the same documents as home. Actual: its accept_loss gets 403, and the shard takes no further write.
--control leaves the log intact.
"""
import pathlib

from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, run_scenario, send_request, wait_until

CORRUPT_TAIL_OFFSET = 150


def corrupt_log(data_directory: str) -> None:
    path = max(pathlib.Path(data_directory, "wal").glob("*.wal"))
    with open(path, "r+b") as file:
        file.seek(len(file.read().rstrip(b"\0")) - CORRUPT_TAIL_OFFSET)
        file.write(b"XXXX")


def check_repair(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster, ("west",))
    home, west = ports["home"], ports["west"]
    for serial in range(10):
        retry_request(home, "PUT", f"/orders/_doc/{serial}", {"serial": serial})
    wait_until(lambda: len(search_ids(west, "orders")[1]) == 10, TIMEOUT_SECONDS, "west has all documents")
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        corrupt_log(cluster.list_nodes("home")[0]["data_dir"])
    cluster.run_command("start", "home-0")
    if not IS_CONTROL:
        wait_until(lambda: "quarantined_copies" in str(send_request(home, "GET", "/_cluster/health")), TIMEOUT_SECONDS, "the quarantine")
        retry_request(home, "POST", "/orders/_repair?accept_data_loss=true")
    retry_request(home, "PUT", "/orders/_doc/later", {"serial": 10})
    retry_request(home, "POST", "/_failover/accept_loss")
    statuses: set[int] = set()

    def is_following() -> bool:
        statuses.add(send_request(west, "POST", "/_failover/accept_loss")[0])
        return search_ids(west, "orders", "max_staleness=0") == (200, search_ids(home, "orders")[1])

    is_stale = wait_until(is_following, 45) is None
    return is_stale, f"home returns {search_ids(home, 'orders')}; west returns {search_ids(west, 'orders')}; accept_loss on west got {statuses}"


run_scenario(check_repair)
