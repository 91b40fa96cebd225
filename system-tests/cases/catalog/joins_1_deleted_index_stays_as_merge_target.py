"""A deleted index stays if another leader's index of that name was adopted before the tombstone arrived.

Promise: A deleted stream or index does not return, unless a later leader wrote in it.
Steps: without a group, only west copies home's `orders`. Home is cut off and deletes it. East is promoted and creates its own `orders`.
West is promoted too, and writes nothing. East reports to west, and then home returns.
Expected: only east's document. Actual: home's too.
--control lets home report first.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, promote_east_without_merge

from common import call_api, wait_until
from faults import run_fault_scenario


def check_deletion(cluster):
    home, east, west = follow_without_group(cluster)
    cluster.run_command("partition", "home", "east")
    put_documents(home, "orders", range(3), "home")
    wait_for_count(west, "orders", 3)
    cluster.run_command("partition", "home", "west")
    call_api(home, "DELETE", "/orders")
    put_documents(home, "from-home", [0], "home")
    promote_east_without_merge(cluster)
    expected = put_documents(east, "orders", [10], "east")
    wait_for_count(east, "orders", 1)
    put_documents(east, "from-east", [0], "east")
    promote_region(west)
    first_reporter, last_reporter = ("home", "east") if IS_CONTROL else ("east", "home")
    cluster.run_command("pause", last_reporter)
    cluster.run_command("heal")
    wait_for_count(west, f"from-{first_reporter}", 1)
    cluster.run_command("resume", last_reporter)
    wait_for_count(west, f"from-{last_reporter}", 1)
    merge_former_leader(cluster, west)
    wait_until(lambda: list_kept_markers(west, "orders") == expected, 10)
    actual = list_kept_markers(west, "orders")
    return actual != expected, f"orders has {sorted(actual)}"


run_fault_scenario(check_deletion, 3, 1)
