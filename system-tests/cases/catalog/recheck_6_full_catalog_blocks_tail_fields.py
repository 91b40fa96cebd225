"""A full catalog blocks the merge of a tail whose documents need new fields on the leader.

Promise: A full catalog never refuses another region's changes, and a returning leader's writes become searchable.
Steps: `orders` has `dynamic: false`, and other indices fill the catalog. During a partition home writes ten documents, and one with
unmapped fields. East is promoted, sets `dynamic: true` and writes another id. Home returns.
Expected: east has home's documents, and `incomplete` clears. Actual: the tail stays out.
--control deletes a large index before the partition.
"""
import os

from _local_indices import IS_CONTROL, list_kept_markers, promote_during_partition, put_documents, wait_for_count

from common import call_api, is_reconciled, send_request, wait_until
from faults import run_fault_scenario


def fill_catalog(port):
    """Creates indices until one with a mapping of 2,000 bytes gets 429. Returns the name of the last."""
    index_count = 0
    for padding_length in (250_000, 40_000, 8_000, 2_000):
        status = 200
        while status == 200 and index_count < 400:
            mappings = {"_meta": {"note": str(index_count) + "x" * padding_length}}
            status = send_request(port, "PUT", f"/filler-{index_count}", {"mappings": mappings})[0]
            index_count += status == 200
        if status != 429:
            raise RuntimeError(f"filler-{index_count} got status {status}")
    return f"filler-{index_count - 1}"


def check_merge(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders", {"mappings": {"dynamic": False, "properties": {"marker": {"type": "keyword"}}}})
    wait_for_count(east, fill_catalog(home), 0)
    if IS_CONTROL:
        call_api(home, "DELETE", "/filler-0")
        wait_until(lambda: send_request(east, "GET", "/filler-0/_count")[0] == 404, 30, "east mirrors the deletion")
    promote_during_partition(cluster, "east")
    expected = put_documents(home, "orders", range(10), "home") | {"wide"}
    # The new fields need more than the rest of the budget, which is too small for one index.
    call_api(home, "PUT", "/orders/_doc/wide", {"marker": "wide", **{f"field_{number:0100}": 1 for number in range(600)}})
    call_api(east, "PUT", "/orders/_mapping", {"dynamic": True})
    expected |= put_documents(east, "orders", [100], "east")
    cluster.run_command("heal")
    seconds = wait_until(lambda: is_reconciled(east) and expected <= list_kept_markers(east, "orders"), 30)
    state = call_api(east, "GET", "/_failover")
    return seconds is None, (f"east lacks {len(expected - list_kept_markers(east, 'orders'))} of {len(expected)} documents; "
                             f"incomplete={state['incomplete']}, unreconciled_shards={state['unreconciled_shards']}")


os.environ["CONVOY_NODE_JAVA_OPTS"] = "-Xms256m -Xmx400m"
run_fault_scenario(check_merge, 2, 1)
