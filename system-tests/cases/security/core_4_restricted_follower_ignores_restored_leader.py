"""A follower with a restricted certificate stops following for good, with green health, if its leader is restored to below its epoch.

Promise: A restricted follower follows a restored leader again after its own accept_loss, and health names what stops it.
Steps: back up home, and send it mark_restored twice, so that west is in epoch 3. Restore home, which begins epoch 2. Send accept_loss to both.
Expected: west gets the next write. Actual: it mirrors nothing.
--control leaves the two earlier epochs out.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, run_scenario, send_request, wait_until


def get_epoch(port: int) -> int:
    return send_request(port, "GET", "/_failover")[1].get("epoch", 0)


def mark_restored(port: int, expected_epoch: int) -> None:
    retry_request(port, "POST", "/_failover/mark_restored")
    wait_until(lambda: get_epoch(port) >= expected_epoch, TIMEOUT_SECONDS, f"home is in epoch {expected_epoch}")
    retry_request(port, "POST", "/_failover/accept_loss")


def check_restore(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster, ("west",))
    home, west = ports["home"], ports["west"]
    retry_request(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: search_ids(west, "orders")[1], TIMEOUT_SECONDS, "west follows")
    cluster.run_command("kill", "home-0")
    cluster.save_data("home")
    if not IS_CONTROL:
        cluster.run_command("start", "home-0")
        for epoch in (2, 3):
            mark_restored(home, epoch)
            wait_until(lambda epoch=epoch: get_epoch(west) >= epoch, TIMEOUT_SECONDS, f"west is in epoch {epoch}")
        cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    mark_restored(home, 2)
    retry_request(home, "PUT", "/orders/_doc/2", {"serial": 2})

    def is_following() -> bool:
        send_request(west, "POST", "/_failover/accept_loss")
        return "orders/2" in search_ids(west, "orders")[1]

    is_stuck = wait_until(is_following, 40) is None
    health = send_request(west, "GET", "/_cluster/health")[1]
    return is_stuck, (f"home is in epoch {get_epoch(home)}; west is in epoch {get_epoch(west)}, returns {search_ids(west, 'orders')}, "
                      f"and is {health.get('status')} with the problems {health.get('problems')}")


run_scenario(check_restore)
