#!/usr/bin/env python3
"""One 200 response without a listing makes a restored leader take its restore for a restart, so reads stay complete without a lost write.

Promise: a cluster learns of its restore from an object store that knows more of its past (failover.md).
Steps: save home's disk. Cut east off. Home acknowledges and uploads a second document, and returns from the saved disk. The store answers the
first listing of the boot positions with 200 and no body. Heal.
Expected: reads with max_staleness=0 get 503 within 30 s.
--control answers that listing with 500 InternalError.
"""
from scenarios import IS_CONTROL, read_sources, require_condition, run_case
from _store_proxy import StoreProxy, StoreRequest, StoreResponse, create_error

from common import Cluster, call_api, count_documents, is_writable, wait_until


def check_restore_evidence(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    proxy = StoreProxy(cluster)
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: read_sources(east, "orders"), 30, "east follows")
    cluster.run_command("pause", "home-0")
    cluster.save_data("home")
    cluster.run_command("resume", "home-0")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    call_api(home, "POST", "/orders/_flush")
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    faulty_requests = []

    def answer_request(request: StoreRequest) -> StoreResponse:
        if request.operation == "LIST" and "boot-position" in request.path and not faulty_requests:
            faulty_requests.append(request)
            return create_error(500, "InternalError") if IS_CONTROL else StoreResponse(200, {}, b"")
        return proxy.forward_request(request)

    proxy.handler = answer_request
    cluster.run_command("start", "home-0")
    cluster.run_command("heal")
    wait_until(lambda: is_writable(home), 60, "home takes writes")
    require_condition(faulty_requests, "home lists the boot positions")
    wait_until(lambda: call_api(home, "GET", "/_failover")["unproven_epochs"], 30)
    status, count, _ = count_documents(home, "orders", "max_staleness=0")
    return (status, count) == (200, 1), f"a read with max_staleness=0 got {status} with {count} of 2 documents; health is {call_api(home, 'GET', '/_cluster/health')['status']}"


run_case(check_restore_evidence, region_count=2)
