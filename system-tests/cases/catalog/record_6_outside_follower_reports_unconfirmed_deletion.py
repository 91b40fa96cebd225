"""A follower outside the group answers 404 to a repeated deletion that only the isolated leader and this follower hold.

Promise: in a group, a deletion is reported as complete only once a majority of the clusters holds it (catalog.md).
Steps: home, east and a member that is down form a group, and west follows outside it. Cut home off from east.
Delete a template on home, and repeat the request on west while home still has its lease.
Expected: 403 or 503 while east has the template. Actual: 404.
--control leaves the partition out.
"""
import concurrent.futures

from _local_indices import IS_CONTROL
from _three_regions import follow_without_group

from common import Cluster, call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario

PATH = "/_index_template/drafts"


def check_repeated_deletion(cluster: Cluster) -> tuple[bool, str]:
    home, east, west = follow_without_group(cluster)
    for port in (home, east):
        settings = call_api(port, "GET", "/_cluster/settings?flat_settings=true")["persistent"]
        # West answers under its own name, so the third member never grants.
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.remote.north.seeds": settings["cluster.remote.west.seeds"]}})
        call_api(port, "PUT", "/_failover/group", {"clusters": ["home", "east", "north"]})
    wait_until(lambda: is_writable(home), 60, "home has the group's lease")
    call_api(home, "PUT", PATH, {"index_patterns": ["drafts"]})
    wait_until(lambda: all(send_request(port, "GET", PATH)[0] == 200 for port in (east, west)), 30, "both followers have the template")
    if not IS_CONTROL:
        cluster.run_command("partition", "home", "east")
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        first_attempt = executor.submit(send_request, home, "DELETE", PATH)
        wait_until(lambda: send_request(west, "GET", PATH)[0] == 404, 10, "west has mirrored the deletion")
        repeated_status = send_request(west, "DELETE", PATH)[0]
        first_status = first_attempt.result()[0]
    east_status = send_request(east, "GET", PATH)[0]
    return repeated_status == 404 and east_status == 200, (
        f"the deletion got {first_status} on home and {repeated_status} on west, and the template gets {east_status} on east")


run_fault_scenario(check_repeated_deletion, 3, 1)
