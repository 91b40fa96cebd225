"""The scenario of a replayed create that the third of three leaders logs before it has the tails of the other two."""
import math
import time

from _merge import IS_CONTROL, read_complete_hits, require_condition, search_hits

from common import call_api, is_reconciled, is_writable, send_request, wait_until

REGIONS = ("home", "east", "west")


def promote_region(port):
    call_api(port, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(port), 60, f"port {port} is writable")


def write_tail(port, region, version):
    """Puts `version` of document 1, or deletes it if that is None. A second document, named after the region, marks the tail."""
    call_api(port, *(("DELETE", "/orders/_doc/1") if version is None else ("PUT", "/orders/_doc/1", {"n": version})))
    call_api(port, "PUT", f"/orders/_doc/{region}", {"n": 0})


def merge_two_tails(cluster, ports, home_version, east_version, may_await_second_tail=False, accepts_loss=False):
    """Home and east write their versions over version 1, and west answers 409 to its create. Returns each region's merged versions.

    Home's tail is merged first, or with --control east's. With `accepts_loss`, west gives the second tail up before it arrives.
    """
    home, east, west = ports
    for port in ports:
        call_api(port, "DELETE", "/_failover/group")
    call_api(home, "PUT", "/orders/_create/1", {"n": 1})
    for port in (east, west):
        require_condition(len(read_complete_hits(port, "orders")) == 1, f"port {port} has the document")
    for region in ("east", "west"):
        cluster.run_command("partition", "home", region)
    write_tail(home, "home", home_version)
    promote_region(east)
    wait_until(lambda: send_request(west, "GET", "/_failover")[1].get("leader") == "east", 60, "west follows east")
    cluster.run_command("partition", "east", "west")
    write_tail(east, "east", east_version)
    promote_region(west)
    require_condition(send_request(west, "PUT", "/orders/_create/1", {"n": 1}, timeout=70)[0] == 409, "the create gets 409")
    first_region, second_region = ("east", "home") if IS_CONTROL else ("home", "east")
    cluster.run_command("pause", second_region)
    cluster.run_command("heal")
    wait_until(lambda: send_request(ports[REGIONS.index(first_region)], "GET", "/_failover")[1].get("leader") == "west", 60, f"{first_region} follows west")
    if accepts_loss:
        call_api(west, "POST", "/_failover/accept_loss")
    # A merge that would replace the replayed source may wait for the second region.
    deadline = time.monotonic() + (20 if may_await_second_tail else math.inf)
    wait_until(lambda: any(hit["_id"] == first_region for hit in search_hits(west, "orders")[1]) or time.monotonic() > deadline,
               60, f"west has the tail of {first_region}")
    cluster.run_command("resume", second_region)
    wait_until(lambda: any(hit["_id"] == second_region for hit in search_hits(west, "orders")[1]), 80, f"west has the tail of {second_region}")
    wait_until(lambda: is_reconciled(west), 80, "west has merged every tail")
    return [[hit["_source"]["n"] for hit in read_complete_hits(port, "orders") if hit["_id"] == "1"] for port in ports]
