"""A node of the last release keeps that release's bugs while the others are upgraded.

Promise: a bulk that gets 200 has a result for each of its events.
Steps: upgrade two of three nodes. Send the third a bulk of two concatenated zlib streams with 10 events each.
Expected: 400, or 20 results. Actual: 200 with 10 results.
--control upgrades every node.
"""
import json
import os
import urllib.error
import urllib.request
import zlib

from _operations import IS_CONTROL, run_case, start_nodes, wait_for_green
from _upgrade import upgrade_nodes

EVENT_COUNT = 20


def run_scenario(deployment):
    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes, os.environ["CONVOY_LEVEL_3_RELEASE"])
    wait_for_green(nodes[0].port)
    upgrade_nodes(nodes if IS_CONTROL else nodes[1:])
    body = 2 * zlib.compress(b'{"create":{}}\n{"serial":1}\n' * (EVENT_COUNT // 2))
    headers = {"Content-Type": "application/x-ndjson", "Content-Encoding": "deflate"}
    request = urllib.request.Request(f"http://127.0.0.1:{nodes[0].port}/orders/_bulk", body, headers)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            item_count = len(json.load(response)["items"])
            return item_count != EVENT_COUNT, f"the bulk got 200 with {item_count} of {EVENT_COUNT} items"
    except urllib.error.HTTPError as error:
        if error.code != 400:
            raise
        return False, f"the bulk got 400: {error.read()[:200]}"


run_case(run_scenario)
