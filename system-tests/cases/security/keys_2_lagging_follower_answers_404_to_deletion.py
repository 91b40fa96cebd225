"""A follower answers 404 to the revocation of a key that it has yet to mirror, so the key passes for revoked and stays valid.

Promise: A follower answers 403 to a change of what it mirrors.
Steps: two regions. Create a key on home, and at once delete it on east. Do the same with an index, an alias, a template and a policy.
Expected: 403 or 503, and 404 only for a key that home lacks too. Actual: 404.
--control waits until east has each entry.
"""
import time

from _security import IS_CONTROL, run_secured_scenario

from common import wait_until

ENTRIES = {
    "/_security/api_key/reader": None,
    "/orders": None,
    "/orders/_alias/current": None,
    "/_index_template/events": {"index_patterns": ["events-*"]},
    "/_ilm/policy/daily": {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "1d"}}}}}},
}


def wait_for_catalog(cluster):
    start = time.monotonic()

    def is_current():
        elapsed_millis = (time.monotonic() - start) * 1000
        staleness_millis = cluster.call_api("east", "GET", "/_failover")["catalog_staleness_ms"]
        return staleness_millis is not None and 0 <= staleness_millis < elapsed_millis
    wait_until(is_current, 60, "east has the catalog of home")


def check_deletions(cluster):
    wait_for_catalog(cluster)
    cluster.run_command("link", "home", "east", "--round-trip", "1000ms")
    statuses = {}
    for path, body in ENTRIES.items():
        if path.startswith("/_security"):
            cluster.create_key("home", "reader")
        else:
            cluster.call_api("home", "PUT", path, body)
        if IS_CONTROL:
            wait_for_catalog(cluster)
        statuses[path] = cluster.send_request("east", "DELETE", path)[0]
    wait_until(lambda: cluster.send_request("east", "DELETE", "/_security/api_key/absent")[0] == 404, 60, "404 for a key that never existed")
    return not set(statuses.values()) <= {403, 503}, f"the deletions on east got {statuses}"


run_secured_scenario(check_deletions, 2)
