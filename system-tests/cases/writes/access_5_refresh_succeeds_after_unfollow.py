"""A forwarded write with refresh=true gets 201 although no copy of the answering cluster has it.

Promise: A write with refresh is answered once every serving copy in the cluster shows it, and otherwise gets a 503 that says that it is stored.
Steps: pause the following of `orders` on east, which stands for any lag. Send east a write with refresh=true. Once home has stored it,
unfollow the index, and write other documents to east.
Expected: 503, or 201 and a visible document. Actual: 201 with forced_refresh, and a get on east answers 404.
--control writes no other documents.
"""
import concurrent.futures
import sys
import time

from common import call_api, run_scenario, send_request, wait_until

IS_CONTROL = "--control" in sys.argv


def check_refresh(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/orders/_doc/first?refresh=true", {})
    call_api(east, "POST", "/orders/_ccr/pause_follow")
    time.sleep(1)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        write = executor.submit(send_request, east, "PUT", "/orders/_doc/refreshed?refresh=true", {}, 90)
        wait_until(lambda: send_request(home, "GET", "/orders/_doc/refreshed")[0] == 200, 10, "home has the write")
        # Lets home's response reach east.
        time.sleep(2)
        call_api(east, "POST", "/orders/_ccr/unfollow")
        for document_id in range(0 if IS_CONTROL else 3):
            call_api(east, "PUT", f"/orders/_doc/{document_id}", {})
    status, response = write.result()
    get_status, document = send_request(east, "GET", "/orders/_doc/refreshed")
    if status not in (201, 503) or get_status not in (200, 404):
        raise RuntimeError(f"the write got status {status}, and the get {get_status}")
    return (status, get_status) == (201, 404), (f"the write got {status} with forced_refresh={response.get('forced_refresh')}; "
                                                f"the get has status {get_status} and {document.get('_freshness')}")


run_scenario(check_refresh, region_count=2)
