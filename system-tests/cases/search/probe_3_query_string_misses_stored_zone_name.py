"""After the upgrade, a query string with a stored date such as `EST` in July matches nothing, and its negation deletes that document.

Promise: Stored documents keep their meaning, and a zone name that does not fit its date gets 400.
Steps: store `2024-07-15 10:00 EST` and another date on $CONVOY_LEVEL_3_RELEASE, and upgrade. Delete by query all but the first date.
Expected: 400, or the first document stays. Actual: 200, and both are deleted.
--control leaves out the upgrade.
"""
import os
import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "operator"))

from _operations import IS_CONTROL, Deployment, run_case, start_nodes, wait_for_green  # noqa: E402

from common import call_api, send_request  # noqa: E402

KEPT_DATE = "2024-07-15 10:00 EST"


def run_steps(deployment: Deployment) -> tuple[bool, str]:
    node = deployment.create_node("home-0")
    start_nodes([node], os.environ["CONVOY_LEVEL_3_RELEASE"])
    call_api(node.port, "PUT", "/orders", {"mappings": {"properties": {"due": {"type": "date", "format": "yyyy-MM-dd HH:mm z"}}}})
    for document_id, date in (("kept", KEPT_DATE), ("other", "2024-01-15 10:00 EST")):
        call_api(node.port, "PUT", f"/orders/_doc/{document_id}?refresh=true", {"due": date})
    if not IS_CONTROL:
        node.stop()
        start_nodes([node])
        wait_for_green(node.port)
    status, response = send_request(node.port, "POST", "/orders/_count", {"query": {"query_string": {"query": f'due:"{KEPT_DATE}"'}}})
    delete_status = send_request(node.port, "POST", "/orders/_delete_by_query?refresh=true",
                                 {"query": {"query_string": {"query": f'NOT due:"{KEPT_DATE}"'}}})[0]
    ids = [hit["_id"] for hit in call_api(node.port, "GET", "/orders/_search")["hits"]["hits"]]
    return "kept" not in ids or (status == 200 and response["count"] != 1), (
        f"the count gets {status} with {response.get('count')} documents, and the deletion gets {delete_status} and leaves {ids}")


run_case(run_steps)
