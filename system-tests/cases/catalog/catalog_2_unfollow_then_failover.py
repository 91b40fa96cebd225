"""Promise: the writes to an unfollowed index and to the leader's index both survive a failover.

Steps: without a group, east unfollows `orders` (5 documents). Home and east each take 10 documents under different ids.
Home is killed, east is promoted, home returns and `incomplete` clears.
Expected: all 25 documents are in `orders`, a -recovered- index or convoy-conflicts on the leader, and both regions agree.
Actual: the leader lacks home's 10 documents and reports a complete answer.
--control omits the unfollow, so east forwards its writes.
"""
from _catalog import IS_CONTROL, list_kept_markers, promote_cluster, put_documents, run_case, wait_for_count, wait_for_merge

from common import call_api, count_documents, wait_until


def run_steps(cluster, home, east):
    expected = put_documents(home, "orders", range(5), "shared")
    wait_for_count(east, "orders", 5)
    if not IS_CONTROL:
        call_api(east, "POST", "/orders/_ccr/unfollow")
    expected |= put_documents(home, "orders", range(100, 110), "home")
    expected |= put_documents(east, "orders", range(200, 210), "east")
    cluster.run_command("kill", "home")
    promote_cluster(east)
    cluster.run_command("start", "home")
    wait_for_merge(east)
    wait_until(lambda: all(expected <= list_kept_markers(port, "orders") for port in (home, east)), 15)
    missing = {name: sorted(expected - list_kept_markers(port, "orders")) for name, port in (("east", east), ("home", home))}
    return any(missing.values()), (f"of 25 acknowledged documents the leader east lacks {len(missing['east'])} {missing['east'][:2]} and "
                                   f"home lacks {len(missing['home'])} {missing['home'][:2]}; count on east: {count_documents(east, 'orders', 'max_staleness=5s')}")


run_case(run_steps)
