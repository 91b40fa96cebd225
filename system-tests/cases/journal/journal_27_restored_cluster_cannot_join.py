"""A region that is restored to before it joined, and gets mark_restored, can never join again.

Promise: After a restore and mark_restored a region follows again, and a group adopts a joiner's data.
Steps: west is rebuilt empty, takes a document and is backed up. It joins the group. It is restored from the backup, gets
mark_restored as the runbook says, and takes another document. The setup is repeated on it.
Expected: west follows home, or a request of the setup is refused. Actual: all three get 200, but west leads an epoch 2 of its own
without a lease. It follows nothing and takes no writes, and home never gets the second document.
--control sends no mark_restored.
"""
from _journal import IS_CONTROL, follow_leader, list_ids, mark_restored, rebuild_region, save_snapshot

from common import call_api, wait_until
from faults import get_health, run_fault_scenario


def check_join(cluster):
    home, west = cluster.get_port("home"), cluster.get_port("west")
    call_api(home, "PUT", "/orders/_doc/home", {"serial": 0})
    settings = rebuild_region(cluster, "west")
    call_api(west, "PUT", "/local/_doc/before", {"serial": 1})
    save_snapshot(cluster, "west")
    follow_leader(west, settings, has_group=True)
    wait_until(lambda: list_ids(west, "*")[1] == ["before", "home"], 70, "west joins")
    cluster.run_command("kill", "west")
    cluster.restore_data("west")
    cluster.run_command("start", "west")
    if not IS_CONTROL:
        mark_restored(west)
    call_api(west, "PUT", "/later/_doc/after", {"serial": 2})
    try:
        follow_leader(west, settings, has_group=True)
    except RuntimeError as error:
        if "status 4" not in str(error):
            raise
        return False, f"the setup was refused: {error}"
    waited = wait_until(lambda: list_ids(west, "orders", "")[1] == ["home"] and list_ids(home, "later", "")[1] == ["after"], 60)
    state = call_api(west, "GET", "/_failover")
    return waited is None, (f"joined after {waited} s; west: leader {state['leader']}, epoch {state['epoch']}, reason {state.get('reason')!r}, "
                            f"automatic_failover {state.get('automatic_failover')}, health {get_health(west)}; home: {list_ids(home, '*')}")


run_fault_scenario(check_join, 3, 1)
