"""A revoked key runs the operations that it sends after the revocation, in the body of a request that it opened earlier.

Promise: Within a cluster, a revocation holds on every node once it is acknowledged.
Steps: on one node, send the headers of a chunked bulk, and revoke its key (200). Send a blank line every 5 s for 35 s, which exceeds
the timeout of a paused body, and then a delete.
Expected: 401, and the document stays. Actual: 200, and the document is deleted.
--control revokes the key before the headers.
"""
import http.client
import time

from _security import IS_CONTROL, run_secured_scenario


def check_late_body(cluster):
    def revoke_key():
        cluster.call_api("home", "DELETE", "/_security/api_key/leaked")
        if cluster.send_request("home", "GET", "/orders/_count", authorization=key)[0] != 401:
            raise RuntimeError("a new request with the revoked key did not get 401")

    def generate_body():
        yield b"\n"
        if not IS_CONTROL:
            time.sleep(2)
            revoke_key()
            for _ in range(7):
                time.sleep(5)
                yield b"\n"
        yield b'{"delete":{"_id":"1"}}\n'

    cluster.call_api("home", "PUT", "/orders/_doc/1", {"serial": 1})
    key = cluster.create_key("home", "leaked")
    if IS_CONTROL:
        revoke_key()
    connection = http.client.HTTPSConnection("127.0.0.1", cluster.ports["home"], timeout=30, context=cluster.tls_context)
    try:
        connection.request("POST", "/orders/_bulk", generate_body(), {"Authorization": key})
        status = connection.getresponse().status
    finally:
        connection.close()
    get_status = cluster.send_request("home", "GET", "/orders/_doc/1")[0]
    if get_status not in (200, 404):
        raise RuntimeError(f"the final get has status {get_status}")
    return get_status == 404, f"the bulk with the revoked key got {status}, and a get of the document {get_status}"


run_secured_scenario(check_late_body, region_count=1)
