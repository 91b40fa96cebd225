"""search_after refuses the sort value of a document without the sorted date, in the form in which a JavaScript client returns it.

Promise: The listed clients for Node.js work unmodified.
Steps: store six documents, of which two have the date. Page through them in pages of three, and round each integer sort value as JSON.parse and
JSON.stringify do.
Expected: six hits in each order. Actual: the second page gets 400.
--control returns the sort values unchanged.
"""
import decimal
import sys

from common import call_api, send_request
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
DOCUMENT_COUNT = 6


def round_like_javascript(value):
    return value if IS_CONTROL else int(decimal.Decimal(repr(float(value))))


def read_pages(port, order):
    """Returns the last status and the ids of the hits."""
    body, ids = {"size": 3, "sort": [{"delivered": order}, {"serial": "asc"}]}, []
    while True:
        status, response = send_request(port, "POST", "/parcels/_search", body)
        if status != 200 or not response["hits"]["hits"] or len(ids) > DOCUMENT_COUNT:
            return status, ids
        ids += [hit["_id"] for hit in response["hits"]["hits"]]
        body["search_after"] = [round_like_javascript(value) for value in response["hits"]["hits"][-1]["sort"]]


def check_paging(cluster):
    port = cluster.get_port("home")
    call_api(port, "PUT", "/parcels", {"mappings": {"properties": {"delivered": {"type": "date"}, "serial": {"type": "long"}}}})
    for serial in range(DOCUMENT_COUNT):
        call_api(port, "PUT", f"/parcels/_doc/{serial}?refresh=true", {"serial": serial, **({"delivered": serial} if serial < 2 else {})})
    results = {order: read_pages(port, order) for order in ("asc", "desc")}
    return any(status != 200 or len(ids) != DOCUMENT_COUNT for status, ids in results.values()), f"(last status, ids) by order: {results}"


run_fault_scenario(check_paging, 1, 1)
