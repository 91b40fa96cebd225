"""A lagging follower acknowledges the deletion of an index that the leader has, and nothing is deleted.

Promise: A follower answers 403 to a change of what it mirrors, and 404 to a deletion only once the leader has confirmed its catalog.
Steps: two regions, 3 s apart. Create an index on home, and at once delete it on east with ignore_unavailable=true.
Create an alias on home, and at once remove it on east with POST /_aliases.
Expected: 403 or 503 for both. Actual: 200 with "acknowledged": true, and 404. The index and the alias stay in both regions.
--control waits until east has each name.
"""
import sys

from common import call_api, count_documents, run_scenario, send_request, wait_until


def check_deletions(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")

    def wait_for_name(name):
        wait_until(lambda: count_documents(east, name)[1] == 1, 60, f"east serves {name}")

    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_for_name("orders")
    cluster.run_command("link", "home", "east", "--round-trip", "3000ms")
    statuses = {}
    for name, creation, deletion in (
            ("invoices", ("PUT", "/invoices/_doc/1", {"serial": 1}), ("DELETE", "/invoices?ignore_unavailable=true")),
            ("current", ("PUT", "/orders/_alias/current"),
             ("POST", "/_aliases", {"actions": [{"remove": {"index": "orders", "alias": "current"}}]}))):
        call_api(home, *creation)
        if "--control" in sys.argv:
            wait_for_name(name)
        statuses[name] = send_request(east, *deletion)[0]
    cluster.run_command("link", "home", "east", "--round-trip", "50ms")
    for name in statuses:
        wait_for_name(name)
    return not set(statuses.values()) <= {403, 503}, f"the deletions on east got {statuses}, and both names still exist"


run_scenario(check_deletions, 2, 1)
