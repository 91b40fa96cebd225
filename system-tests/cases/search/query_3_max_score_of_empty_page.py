"""The max_score of a page after the last hit is 1.0 in the memory tail and null in a flushed segment.

Copies flush at different times, so two copies at one checkpoint give different responses. --control omits the flush.
"""
from __future__ import annotations

import json
import sys

from common import Cluster, call_api, run_scenario

IS_CONTROL = "--control" in sys.argv
DOCUMENT_COUNT = 5_000


def list_max_scores(port: int) -> list[float | None]:
    return [call_api(port, "POST", "/parcels/_search", {"sort": [field], "track_scores": True, "search_after": [after]})["hits"]["max_score"]
            for field, after in (("label", "z"), ("weight", 7 * DOCUMENT_COUNT))]


def check_max_score(cluster: Cluster) -> tuple[bool, str]:
    port = cluster.get_port("home")
    call_api(port, "PUT", "/parcels", {"mappings": {"properties": {"label": {"type": "keyword"}, "weight": {"type": "long"}}}})
    body = "".join('{"index": {}}\n' + json.dumps({"label": f"k{index:05}", "weight": 7 * index}) + "\n" for index in range(DOCUMENT_COUNT))
    if call_api(port, "POST", "/parcels/_bulk?refresh=true", body)["errors"]:
        raise RuntimeError("the bulk has failed items")
    before = list_max_scores(port)
    if not IS_CONTROL:
        call_api(port, "POST", "/parcels/_flush")
    after = list_max_scores(port)
    return before != after, f"max_score of the keyword and the numeric sort: {before} at first, then {after}"


run_scenario(check_max_score, region_count=1)
