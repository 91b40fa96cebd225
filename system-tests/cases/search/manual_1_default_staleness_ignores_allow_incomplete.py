"""A read with allow_incomplete=false gets an incomplete answer under cluster.search.default_max_staleness.

Promise: A read that demands freshness is refused while acknowledged writes may be missing.
Steps: east has a default bound and is cut off. Home acknowledges an event, and east is promoted.
Expected: allow_incomplete=false gets 503, and a read without the parameter a flagged answer. Actual: both get 200.
--control passes the bound as max_staleness.
"""
import sys

from common import call_api, is_writable, run_scenario, send_request, wait_until, write_events


def check_read(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    write_events(home, "events-a", [0])
    wait_until(lambda: send_request(east, "GET", "/events-a/_count")[1].get("count") == 1, 60, "east has the first event")
    call_api(east, "PUT", "/_cluster/settings", {"persistent": {"cluster.search.default_max_staleness": "10s"}})
    cluster.run_command("partition", "home", "east")
    write_events(home, "events-a", [1])
    wait_until(lambda: send_request(east, "POST", "/_failover/promote", timeout=50)[0] == 200, 60, "a promotion")
    wait_until(lambda: is_writable(east), 60, "east is writable")
    wait_until(lambda: send_request(east, "GET", "/events-a/_count")[1].get("_freshness", {}).get("incomplete"), 60, "a flagged answer")
    bound = "&max_staleness=10s" if "--control" in sys.argv else ""
    status, body = send_request(east, "GET", f"/events-a/_count?allow_incomplete=false{bound}")
    return status != 503, f"allow_incomplete=false got {status} with count {body.get('count')} of 2"


run_scenario(check_read, 2, 1)
