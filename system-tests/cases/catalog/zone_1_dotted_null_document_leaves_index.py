"""A document with a null under a dotted name leaves its index in a merge once the parent is mapped as a value.

Promise: A returning leader's writes are searchable, as if both clusters' operations had run in order.
Steps: during a partition, home acknowledges {"depot.name": null} and then {"depot": 5}. East is promoted and writes another id. Home returns.
Expected: the index has every acknowledged document. Actual: the first one is only in convoy-conflicts.
--control gives the null an undotted name.
"""
from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_during_partition, put_documents, wait_for_count

from common import call_api, send_request
from faults import run_fault_scenario


def check_documents(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    expected = put_documents(home, "orders", [0], "home")
    wait_for_count(east, "orders", 1)
    cluster.run_command("partition", "home", "east")
    for marker, fields in (("null", {"depot" if IS_CONTROL else "depot.name": None}), ("number", {"depot": 5})):
        status = send_request(home, "PUT", f"/orders/_doc/{marker}", {"marker": marker, **fields}, timeout=70)[0]
        if status == 201:
            expected.add(marker)
        elif status != 400:
            raise RuntimeError(f"the write of {marker} got status {status}")
    promote_during_partition(cluster, "east")
    expected |= put_documents(east, "orders", [1], "east")
    merge_former_leader(cluster, east)
    call_api(east, "POST", "/orders/_refresh")
    missing = expected - {source["marker"] for source in list_sources(east, "orders")}
    return bool(missing), f"acknowledged {sorted(expected)}, missing {sorted(missing)}, conflicts {list_sources(east, 'convoy-conflicts')}"


run_fault_scenario(check_documents, 2, 1)
