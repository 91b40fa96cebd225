"""A node of the last release keeps that release's bugs while the others are upgraded.

Promise: a bulk that gets 200 has a result for each of its events.
Steps: upgrade two of three nodes. Send the third a gzip bulk of 20,000 events whose second half is cut off.
Expected: 400, and no event. Actual: 200, and the events before the cut.
--control upgrades every node.
"""
import gzip
import json
import os
import urllib.error
import urllib.request

from _operations import IS_CONTROL, run_case, start_nodes, wait_for_green
from _upgrade import upgrade_nodes

EVENT_COUNT = 20_000


def run_scenario(deployment):
    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes, os.environ["CONVOY_LEVEL_3_RELEASE"])
    wait_for_green(nodes[0].port)
    upgrade_nodes(nodes if IS_CONTROL else nodes[1:])
    body = gzip.compress("".join(f'{{"create":{{}}}}\n{{"serial":{serial}}}\n' for serial in range(EVENT_COUNT)).encode())
    headers = {"Content-Type": "application/x-ndjson", "Content-Encoding": "gzip"}
    request = urllib.request.Request(f"http://127.0.0.1:{nodes[0].port}/orders/_bulk", body[: len(body) // 2], headers)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return True, f"the bulk got 200 with {len(json.load(response)['items'])} of {EVENT_COUNT} items"
    except urllib.error.HTTPError as error:
        if error.code != 400:
            raise
        return False, f"the bulk got 400: {error.read()[:200]}"


run_case(run_scenario)
