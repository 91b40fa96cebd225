"""A restricted follower whose leader is lost never follows another cluster that was restored to below its epoch, and stays green.

Promise: A restricted follower follows a restored leader again after its own accept_loss, and health names what stops it.
Steps: back up home, and switch over to east, home and east. Lose east for good, and restore home. Send accept_loss to home and to west.
Expected: west gets the next write. Actual: it keeps waiting for east, and its accept_loss gets 503.
--control leaves the last switchover out, so that west knows home as its leader.
"""
from _restricted import IS_CONTROL, TIMEOUT_SECONDS, restrict_west, retry_request, search_ids

from common import Cluster, run_scenario, send_request, wait_until


def get_state(port: int) -> tuple[str, int]:
    state = send_request(port, "GET", "/_failover")[1]
    return state.get("leader", ""), state.get("epoch", 0)


def check_restore(cluster: Cluster) -> tuple[bool, str]:
    ports = restrict_west(cluster)
    home, west = ports["home"], ports["west"]
    retry_request(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: search_ids(west, "orders")[1], TIMEOUT_SECONDS, "west follows")
    cluster.run_command("kill", "home-0")
    cluster.save_data("home")
    cluster.run_command("start", "home-0")
    for leader in ("east", "home") if IS_CONTROL else ("east", "home", "east"):
        retry_request(ports[leader], "POST", "/_failover/promote")
        wait_until(lambda leader=leader: get_state(west)[0] == leader, TIMEOUT_SECONDS, f"west follows {leader}")
    cluster.run_command("kill", "east-0")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    retry_request(home, "POST", "/_failover/mark_restored")
    wait_until(lambda: send_request(home, "POST", "/_failover/accept_loss")[0] == 200
               and send_request(home, "PUT", "/orders/_doc/2?timeout=2s", {"serial": 2})[0] in (200, 201), TIMEOUT_SECONDS, "home takes writes")
    statuses: set[int] = set()

    def is_following() -> bool:
        if "orders/2" in search_ids(west, "orders")[1]:
            return True
        statuses.add(send_request(west, "POST", "/_failover/accept_loss")[0])
        return False

    is_stuck = wait_until(is_following, 30) is None
    health = send_request(west, "GET", "/_cluster/health")[1]
    return is_stuck, (f"home has the leader and epoch {get_state(home)}, and west {get_state(west)}; west returns {search_ids(west, 'orders')}, "
                      f"and is {health.get('status')} with the problems {health.get('problems')}; its accept_loss got {statuses}")


run_scenario(check_restore)
