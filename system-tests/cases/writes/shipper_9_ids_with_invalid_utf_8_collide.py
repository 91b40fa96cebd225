"""Two ids whose percent-encoded bytes are not UTF-8 name one document.

Promise: An acknowledged write survives. Bad input gets an error that names the cause.
Steps: put the ids caf%E9 and caf%E8.
Expected: one document per acknowledged put. Actual: both are acknowledged, and the second replaces the first.
--control encodes the ids in UTF-8.
"""
from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, read_sources, require_condition, run_case


def check_ids(_: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "PUT", "/orders")
    encoded_ids = ["caf%C3%A9", "caf%C3%A8"] if IS_CONTROL else ["caf%E9", "caf%E8"]
    statuses = [send_request(port, "PUT", f"/orders/_doc/{encoded_id}?refresh=true", {"key": encoded_id})[0] for encoded_id in encoded_ids]
    require_condition(set(statuses) <= ({201} if IS_CONTROL else {200, 201, 400}), "each put is acknowledged, or refused as invalid")
    document_count = len(read_sources(port, "orders"))
    return document_count != sum(status < 300 for status in statuses), f"the statuses are {statuses}, and the index has {document_count} documents"


run_case(check_ids, 1, 1)
