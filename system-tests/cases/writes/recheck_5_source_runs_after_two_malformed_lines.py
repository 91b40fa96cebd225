"""In a bulk with two malformed action lines, a document that looks like a delete is run as one.

Promise: A malformed bulk action line fails only its own item.
Steps: send two bulks whose two action lines both lack their last brace. The second source is {"delete":{"_id":...}}. The first one
is empty in one bulk, and a logged item of a bulk response in the other.
Expected: only 400s, and both named documents stay. Actual: both are deleted.
--control uses an ordinary first source.
"""
import sys

from common import call_api, send_request
from faults import run_fault_scenario

FIRST_SOURCES = {"empty": "", "response": '{"index":{"_id":"7","status":201}}'}


def check_bulks(cluster):
    port = cluster.get_port("home")
    deleted_ids = []
    for document_id, source in FIRST_SOURCES.items():
        call_api(port, "PUT", f"/logs/_doc/{document_id}", {"serial": 0})
        lines = ['{"index":{"_id":"a"}', '{"serial":1}' if "--control" in sys.argv else source,
                 '{"index":{"_id":"b"}', '{"delete":{"_id":"%s"}}' % document_id]
        call_api(port, "POST", "/logs/_bulk", "\n".join(lines) + "\n")
        if send_request(port, "GET", f"/logs/_doc/{document_id}")[0] == 404:
            deleted_ids.append(document_id)
    return bool(deleted_ids), f"documents that a source deleted: {deleted_ids}"


run_fault_scenario(check_bulks, 1, 1)
