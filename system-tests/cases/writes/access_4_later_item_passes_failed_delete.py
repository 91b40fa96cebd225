"""On a follower, a bulk's delete gets 503 while a later item of the same id is stored.

Promise: Items with the same id run in request order: if one gets 503, the later ones get 503 too.
Steps: cut east off for 14 s, and create an index on home. Every 250 ms, send east a bulk that deletes one id and then indexes it.
Afterwards repeat the items that got 503, in order, as a client does.
Expected: every id has a document. Actual: some bulks get 503 and 201, and the repeated delete removes the acknowledged document.
--control creates the index before the partition.
This case depends on timing.
"""
import collections
import concurrent.futures
import sys
import time

from common import call_api, count_documents, run_scenario, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
BULK_COUNT = 56


def list_items(document_id):
    return [f'{{"delete":{{"_id":"{document_id}"}}}}\n', f'{{"index":{{"_id":"{document_id}"}}}}\n{{}}\n']


def send_items(port, items):
    """Returns the status of each item."""
    status, response = send_request(port, "POST", "/orders/_bulk", "".join(items), timeout=90)
    if status not in (200, 503):
        raise RuntimeError(f"a bulk got status {status}")
    return tuple(result["status"] for item in response["items"] for result in item.values()) if status == 200 else (503,) * len(items)


def check_item_order(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/other/_doc/1?refresh=true", {})
    if IS_CONTROL:
        call_api(home, "PUT", "/orders")
        wait_until(lambda: count_documents(east, "orders")[0] == 200, 30, "east has the index")
    cluster.run_command("partition", "home", "east")
    if not IS_CONTROL:
        call_api(home, "PUT", "/orders")
    with concurrent.futures.ThreadPoolExecutor(BULK_COUNT) as executor:
        bulks = []
        for document_id in range(BULK_COUNT):
            bulks.append(executor.submit(send_items, east, list_items(document_id)))
            time.sleep(0.25)
        cluster.run_command("heal")
    for document_id, bulk in enumerate(bulks):
        failed_items = [item for item, status in zip(list_items(document_id), bulk.result()) if status == 503]
        if failed_items and 503 in send_items(home, failed_items):
            raise RuntimeError(f"the retry of id {document_id} failed")
    document_count = call_api(home, "GET", "/orders/_count?max_staleness=0")["count"]
    statuses = collections.Counter(bulk.result() for bulk in bulks)
    return statuses[503, 201] > 0, f"the items got {dict(statuses)}; after the retries {document_count} of {BULK_COUNT} documents exist"


run_scenario(check_item_order, region_count=2)
