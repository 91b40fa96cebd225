"""Promise: a shard that may lack an acknowledged write is quarantined, and a disk from before a node's previous boot is recognized.

Steps: a data node holds the only copy of an index. Stop it, copy its disk, start it, and write 50 more events. Kill it, send `_remove`,
and start it from the copy.
Expected: the shard is quarantined, and no read succeeds without the 50 events.
--control leaves `_remove` out.
"""
from _operations import IS_CONTROL, copy_directory, run_case, start_nodes, store_events, wait_for_green

from common import call_api, count_documents, restore_snapshot, send_request, wait_until


def run_steps(deployment):
    def get_health():
        return send_request(port, "GET", "/_cluster/health")[1]

    controller, holder = deployment.create_nodes(2, 1)
    controller.extra_config["holds_data"] = False
    port = controller.port
    start_nodes([controller, holder])
    call_api(port, "PUT", "/orders", {"settings": {"index.number_of_replicas": 0}})
    store_events(port, "orders", range(10))
    holder.stop()
    copy_directory(holder.data_directory, holder.data_directory + ".old")
    start_nodes([holder])
    wait_for_green(port)
    store_events(port, "orders", range(10, 60))
    holder.kill()
    if not IS_CONTROL:
        wait_until(lambda: send_request(port, "POST", f"/_nodes/{holder.name}/_remove")[0] == 200, 60, "the node is removed")
    restore_snapshot(holder.data_directory + ".old", holder.data_directory)
    start_nodes([holder])
    wait_until(lambda: get_health().get("status") == "green" or "quarantined_copies" in str(get_health()), 60,
               "the shard starts or is quarantined")
    health = get_health().get("status")
    status, count, freshness = count_documents(port, "orders", "max_staleness=1s")
    return (count != 60 and (health == "green" or status == 200),
            f"health is {health}; a fresh count got {status} with {count} of 60 events: {freshness}")


run_case(run_steps)
