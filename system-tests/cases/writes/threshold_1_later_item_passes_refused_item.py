"""threshold-1: in a bulk of several steps, an item is stored although an earlier item of its id got 429.

Each bulk writes version 1 of some ids, then 10,500 other documents, then version 2 of the same ids. Concurrent bulks overload the
primaries. The client then repeats the items that got 429, in their order, as docs/api.md tells it to. Each id must end at version 2.
--control puts both versions before the other documents, so that they run in one step.
"""
import collections
import json
import os
import sys
import threading
import time

# Two workers per node, so that a few clients overload the primaries on any machine.
os.environ["CONVOY_NODE_JAVA_OPTS"] = "-Xms256m -Xmx900m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"

from common import Cluster, call_api, log_message, run_scenario, send_request, wait_until

IS_CONTROL = "--control" in sys.argv
CLIENT_COUNT, ID_COUNT, FILLER_COUNT, LOAD_SECONDS = 24, 6, 10_500, 45
FILLER = "".join('{"index":{"_index":"orders","_id":"filler-%%(bulk)s-%d"}}\n{"note":"parcel %d left the depot"}\n' % (number, number)
                 for number in range(FILLER_COUNT))


def format_items(items: list[tuple[str, int]]) -> str:
    return "".join(json.dumps({"index": {"_index": "orders", "_id": document_id}}) + "\n" + json.dumps({"version": version}) + "\n"
                   for document_id, version in items)


def send_bulk(port: int, body: str) -> list[int]:
    """Returns the status of each item, or an empty list if the whole request failed."""
    response = send_request(port, "POST", "/_bulk?filter_path=items.*.status", body, timeout=60)[1]
    return [item["index"]["status"] for item in response.get("items", [])]


def repeat_items(port: int, items: list[tuple[str, int]]) -> bool:
    statuses = send_bulk(port, format_items(items))
    return bool(statuses) and all(status in (200, 201) for status in statuses)


def check_order(cluster: Cluster) -> tuple[bool, str]:
    ports = [cluster.get_port(f"home-{number}") for number in range(3)]
    call_api(ports[0], "PUT", "/orders", {"settings": {"number_of_shards": 3, "number_of_replicas": 0},
                                          "mappings": {"properties": {"note": {"type": "text"}, "version": {"type": "long"}}}})
    statuses_by_id: dict[str, tuple[int, int]] = {}
    deadline = time.monotonic() + LOAD_SECONDS

    def count_mixed_ids() -> int:
        return sum(first == 429 and second < 300 for first, second in list(statuses_by_id.values()))

    def needs_load() -> bool:
        """Continues past the deadline until some item has got 429, without which the run shows nothing."""
        has_refusal = any(429 in pair and 503 not in pair for pair in list(statuses_by_id.values()))
        return time.monotonic() < deadline + (0 if has_refusal else 3 * LOAD_SECONDS) and not count_mixed_ids()

    def send_bulks(client: int) -> None:
        bulk_count = 0
        while needs_load():
            bulk_count += 1
            name = f"{client}-{bulk_count}"
            ids = [f"order-{name}-{number}" for number in range(ID_COUNT)]
            first, second = (format_items([(document_id, version) for document_id in ids]) for version in (1, 2))
            filler = FILLER.replace("%(bulk)s", name)
            statuses = send_bulk(ports[client % 3], first + second + filler if IS_CONTROL else first + filler + second)
            if statuses:
                second_statuses = statuses[ID_COUNT:2 * ID_COUNT] if IS_CONTROL else statuses[-ID_COUNT:]
                statuses_by_id.update(zip(ids, zip(statuses, second_statuses)))
            else:
                time.sleep(0.2)

    clients = [threading.Thread(target=send_bulks, args=(client,)) for client in range(CLIENT_COUNT)]
    for thread in clients:
        thread.start()
    for thread in clients:
        thread.join()
    log_message("statuses of versions 1 and 2:", dict(collections.Counter(statuses_by_id.values())))
    refused_ids = [document_id for document_id, pair in statuses_by_id.items() if 429 in pair and 503 not in pair]
    if not refused_ids:
        raise RuntimeError("no item got 429")
    refused_items = [(document_id, version) for document_id in refused_ids for version in (1, 2)
                     if statuses_by_id[document_id][version - 1] == 429]
    wait_until(lambda: repeat_items(ports[0], refused_items), 60, "the repeated items are stored")
    documents = call_api(ports[0], "POST", "/orders/_mget", {"ids": refused_ids})["docs"]
    outdated_ids = [document["_id"] for document in documents if document["_source"]["version"] != 2]
    return bool(outdated_ids), (f"{count_mixed_ids()} ids got 429 for version 1 and an acknowledgement for version 2; after the retry, "
                                f"{len(outdated_ids)} of {len(refused_ids)} ids with a 429 have version 1")


run_scenario(check_order, region_count=1, node_count=3)
