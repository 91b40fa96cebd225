"""Promise: deleting an index deletes its objects.

Steps: the cluster boots while its store is down, which delays the first sweep. The store returns just after a failed sweep. Write a document to a new
index, and flush. Delete the index, and restart the node that sweeps.
Expected: the objects of the index are deleted.
Actual: the first sweep takes the index for one that the boot forgot, and its objects stay for good.
--control leaves the store running during the boot.
This case depends on timing.
"""
import os
import signal
import time

from _store_proxy import IS_CONTROL, StoreProxy, create_error, wait_for_green

from common import call_api, wait_until
from faults import count_log_lines, run_fault_scenario

MIN_SWEEP_DELAY_SECONDS = 14


def run_steps(cluster):
    proxy = StoreProxy(cluster)
    sweep_times = []

    def refuse_request(request):
        if request.node == "home-0" and "delimiter" in request.path and "probe" not in request.path:
            sweep_times.append(time.monotonic())
        return create_error(503, "ServiceUnavailable")

    cluster.run_command("down")
    if not IS_CONTROL:
        proxy.handler = refuse_request
    cluster.run_command("up")
    port = cluster.get_port("home-1")
    if not IS_CONTROL:
        wait_until(lambda: any(later - earlier > MIN_SWEEP_DELAY_SECONDS for earlier, later in zip(sweep_times, sweep_times[1:])),
                   90, "the sweep backs off")
        time.sleep(2)
        proxy.handler = proxy.forward_request
    call_api(port, "PUT", "/orders/_doc/1", {"note": "secret"})
    wait_for_green(port)
    call_api(port, "POST", "/orders/_flush")
    wait_until(proxy.list_keys, 30, "the store holds the commit")
    call_api(port, "DELETE", "/orders?purge=true")
    os.kill(cluster.list_nodes("home-0")[0]["pid"], signal.SIGTERM)
    time.sleep(3)
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "home-0")
    wait_until(lambda: not proxy.list_keys(), 50)
    return bool(proxy.list_keys()), (
        f"{len(proxy.list_keys())} objects of the deleted index remain; "
        f"log lines that keep them as orphans: {count_log_lines(cluster, 'which the controllers have no record of')}")


run_fault_scenario(run_steps, 1, 3)
