#!/usr/bin/env python3
"""Lets two leaders give one field every pair of mappings, and checks that the merge keeps each document on every copy.

Searches must be incomplete until the unindexed values are accepted.
The answers of both regions must be equal, and stay so after a restart, a flush and a compaction.
With --old-follower, the former leader runs $CONVOY_LEVEL_3_RELEASE.
Exit status: 0 if all holds, 1 on a violation, 2 on a setup error.
"""
import itertools
import json
import os
import pathlib
import sys
import time
from typing import Any

ROOT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
os.environ.setdefault("CONVOY", str(ROOT_DIRECTORY / "bin/convoy"))
sys.path.append(str(ROOT_DIRECTORY / "system-tests/cases/lib"))

import common  # noqa: E402
from common import Cluster, call_api, is_reconciled, is_writable, log_message, run_scenario, send_request, wait_until  # noqa: E402

NEW_LAUNCHER = common.LAUNCHER
OLD_LAUNCHER = os.environ["CONVOY_LEVEL_3_RELEASE"] if "--old-follower" in sys.argv else NEW_LAUNCHER
# Each definition, with values that it accepts.
FIELDS: dict[str, tuple[dict[str, Any], list[Any]]] = {
    "long": ({"type": "long"}, [5, [1, 2], 2 ** 60, "7", -3.5]),
    "byte": ({"type": "byte"}, [5]),
    "double": ({"type": "double"}, [1.5, 1e300, [0.5, 200.0]]),
    "boolean": ({"type": "boolean"}, [True, "false", ""]),
    "date": ({"type": "date"}, ["2027-01-02", 1799020800000]),
    "ip": ({"type": "ip"}, ["10.0.0.1", "::1"]),
    "keyword": ({"type": "keyword"}, ["heavy", [5, "x", 6], "", True]),
    "text": ({"type": "text", "fields": {"k": {"type": "keyword", "ignore_above": 256}}}, ["two words", "word " * 8000, "5"]),
    "point": ({"type": "geo_point"}, [{"lat": 1, "lon": 2}, [3, 4], "5,6", [[1, 2], [3, 4]], {"type": "Point", "coordinates": [1, 2]}]),
    "object": ({"properties": {"k": {"type": "long"}}}, [{"k": 1}, [{"k": 2}, {"k": 3}], {}, {"lat": 500, "lon": "x"}]),
    "strict": ({"dynamic": "strict", "properties": {"s": {"type": "keyword"}}}, [{"s": "x"}]),
    "disabled": ({"type": "object", "enabled": False}, [{"any": [1, {"x": 2}]}, 5, [[{"a": 1}], "x"], {"lat": [1], "lon": {"a": 1}}]),
}
if OLD_LAUNCHER == NEW_LAUNCHER:
    FIELDS |= {
        "scaled": ({"type": "scaled_float", "scaling_factor": 100}, [1.25]),
        "half": ({"type": "half_float"}, [0.5]),
        "binary": ({"type": "binary"}, ["QUJD"]),
        "flattened": ({"type": "flattened"}, [{"k": "x", "a": {"b": 1}}, {"c": 1, "c.d": 2}, {"a..b": 2}]),
        "nested": ({"type": "nested"}, [[{"k": 1}, {"k": 2}]]),
        "nanos": ({"type": "date_nanos"}, ["2027-01-02T00:00:00.123456789Z"]),
        "constant": ({"type": "constant_keyword", "value": "5"}, ["5"]),
        "folded": ({"type": "keyword", "normalizer": "lowercase"}, ["Heavy"]),
        "unsigned": ({"type": "unsigned_long"}, [2 ** 64 - 1]),
        "alias": ({"type": "alias", "path": "side"}, []),
    }
PAIRS = {f"f_{former}_{later}": (former, later) for former, later in itertools.permutations(FIELDS, 2)}
TARGETS = ("orders", "ev-1")
TIMEOUT_SECONDS = 120


def write_documents(port: int, side: int) -> dict[str, Any]:
    """Maps each field as `side` of its pair, and returns the stored sources by id."""
    sources = {f"{side}-{field}-{number}": {"@timestamp": 1799020800000, "side": side, field: value, "last": number}
               for field, pair in PAIRS.items() for number, value in enumerate(FIELDS[pair[side]][1])}
    for target in TARGETS:
        call_api(port, "PUT", f"/{target}/_mapping", {"properties": {
            "side": {"type": "long"}, **{field: FIELDS[pair[side]][0] for field, pair in PAIRS.items()}}})
        body = "".join(json.dumps({"create": {"_id": key}}) + "\n" + json.dumps(source) + "\n" for key, source in sources.items())
        errors = [item for item in call_api(port, "POST", f"/{target}/_bulk", body)["items"] if item["create"]["status"] != 201]
        if errors:
            raise RuntimeError(f"{target} refused {errors[:3]}")
    return sources


def read_answers(port: int, sources: dict[str, Any], violations: list[str]) -> dict[str, Any]:
    answers = {}
    for target in TARGETS:
        wait_until(lambda path=f"/{target}/_count?max_staleness=0": send_request(port, "GET", path)[0] == 200, TIMEOUT_SECONDS, "a fresh read")
        hits = call_api(port, "GET", f"/{target}/_search?size=5000&max_staleness=0&q=last:>=0")["hits"]["hits"]
        stored = {hit["_id"]: hit["_source"] for hit in hits}
        wrong_ids = [key for key, source in sources.items() if stored.get(key) != source]
        if wrong_ids or len(hits) != len(sources):
            violations.append(f"{target} on port {port} has {len(hits)} of {len(sources)} documents, and lacks {wrong_ids[:30]}")
        for field in PAIRS:
            for name, body in {"exists": {"query": {"exists": {"field": field}}}, "match": {"query": {"match": {field: "5"}}},
                               "terms": {"aggs": {"values": {"terms": {"field": field, "size": 50}}}}}.items():
                status, response = send_request(port, "POST", f"/{target}/_search?size=0", body)
                answers[f"{target} {field} {name}"] = status, response.get("hits", {}).get("total"), response.get("aggregations")
                if status not in (200, 400) or response.get("_shards", {}).get("failed"):
                    violations.append(f"{target} {body} on port {port}: {response}")
    return answers


def start_region(cluster: Cluster, region: str) -> None:
    common.LAUNCHER = OLD_LAUNCHER if region == "home" else NEW_LAUNCHER
    cluster.run_command("start", region)


def check_merge(cluster: Cluster) -> tuple[bool, str]:
    home, east = ports = [cluster.get_port(region) for region in ("home", "east")]
    if OLD_LAUNCHER != NEW_LAUNCHER:
        cluster.run_command("kill", "east")
        start_region(cluster, "east")
    wait_until(lambda: is_writable(home), TIMEOUT_SECONDS, "home is writable")
    call_api(home, "PUT", "/_index_template/ev", {"index_patterns": ["ev-*"], "data_stream": {}})
    sources: dict[str, Any] = {"shared": {"@timestamp": 1799020800000, "side": 2, "last": 0}}
    violations: list[str] = []
    for target in TARGETS:
        call_api(home, "PUT", f"/{target}/_create/shared", sources["shared"])
    read_answers(east, sources, violations)
    cluster.run_command("partition", "home", "east")
    sources |= write_documents(home, 0)
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), TIMEOUT_SECONDS, "east is writable")
    sources |= write_documents(east, 1)
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east), TIMEOUT_SECONDS, "east has merged the tail")
    for target in TARGETS:
        search = {"query": {"exists": {"field": "f_keyword_long"}}}
        if not call_api(east, "POST", f"/{target}/_search?size=0", search)["_freshness"]["incomplete"]:
            violations.append(f"a search of {target} is complete, although the merge could not index the values that it reads")
    call_api(east, "POST", "/_failover/accept_loss?unindexed_values=true")
    expected = read_answers(east, sources, violations)

    def compare_answers(step: str) -> None:
        for port in ports:
            actual = read_answers(port, sources, violations)
            violations.extend(f"after {step}, {key} on port {port}: {actual[key]}, not {expected[key]}"
                              for key in expected if actual[key] != expected[key])
        log_message(step, "violations:", len(violations))

    def restart_regions() -> None:
        for region in ("home", "east"):
            cluster.run_command("kill", region)
            start_region(cluster, region)

    compare_answers("the merge")
    restart_regions()
    compare_answers("a restart")
    for endpoint in ("_flush", "_forcemerge"):
        for port in ports:
            send_request(port, "POST", f"/{','.join(TARGETS)}/{endpoint}", timeout=60)
        time.sleep(3)
        compare_answers(endpoint)
    print(*(violation[:900] for violation in violations[:40]), sep="\n")
    return bool(violations), f"{len(violations)} violations among {len(sources)} documents per target"


if __name__ == "__main__":
    common.LAUNCHER = OLD_LAUNCHER
    run_scenario(check_merge, 2, 1)
