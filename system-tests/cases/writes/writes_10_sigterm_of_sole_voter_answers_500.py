"""Promise: SIGTERM is a clean stop, and a write to a shard without a primary is retried and then gets 503.

Steps: 32 clients write through two other nodes to a shard whose only voter is home-3. Send it SIGTERM. Up to 4 rounds.
Expected: 201 or 503.
Actual: some writes get 500.
--control sends no signal.
"""
import collections
import time

from _writes import IS_CONTROL, BulkWriters, create_index_on_node, terminate_node, wait_for_green

from faults import run_fault_scenario


def run_case(cluster):
    port = cluster.get_port("home-0")
    index, records = create_index_on_node(port, "home-3", "parcels"), []
    for round_number in range(1, 5):
        writers = BulkWriters([port, cluster.get_port("home-1")] * 16, f"/{index}/_bulk?timeout=3s", '{"index":{}}\n{"serial":1}\n' * 20)
        time.sleep(2)
        if not IS_CONTROL:
            terminate_node(cluster, "home-3")
        records += writers.stop()
        errors = [error for _, status, error in records if status == 500]
        if errors or IS_CONTROL:
            break
        cluster.run_command("start", "home-3")
        wait_for_green(port)
    return bool(errors), f"bulk statuses after {round_number} rounds: {dict(collections.Counter(status for _, status, _ in records))} {errors[:1]}"


run_fault_scenario(run_case, 1, 4)
