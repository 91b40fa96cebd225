"""A float, double, boolean or date does not equal the same value of a keyword generation in terms, cardinality or collapse.

Promise: Beside a keyword, terms, cardinality and collapse compare numbers as text, and cardinality is exact up to 8,192 values.
Steps: write one event, change its four fields to keywords, roll over, and write the same event again.
Expected: one bucket, a cardinality of 1 and one collapsed hit for each field. Actual: the float 0.1 has the buckets "0.1" and
"0.10000000149011612", and the double 0.0005 has "0.0005" and "5.0E-4". The boolean and the date have one bucket but a cardinality of 2.
--control keeps the types.
"""
import sys

from common import call_api
from faults import run_fault_scenario

IS_CONTROL = "--control" in sys.argv
VALUES_BY_TYPE = {"float": 0.1, "double": 0.0005, "boolean": True, "date": "2027-01-04T00:00:00.000Z"}


def put_template(port, uses_keywords):
    properties = {name: {"type": "keyword" if uses_keywords else name} for name in VALUES_BY_TYPE}
    call_api(port, "PUT", "/_index_template/readings", {
        "index_patterns": ["readings"], "data_stream": {}, "template": {"mappings": {"properties": properties}}})


def group_values(port, field):
    """Returns the terms keys, the cardinality, and the number of collapsed hits or None for a type without collapse."""
    body = {"aggs": {"keys": {"terms": {"field": field}}, "distinct": {"cardinality": {"field": field}}}}
    if field in ("float", "double"):
        body["collapse"] = {"field": field}
    response = call_api(port, "POST", "/readings/_search", body)
    aggregations = response["aggregations"]
    return ([bucket["key"] for bucket in aggregations["keys"]["buckets"]], aggregations["distinct"]["value"],
            len(response["hits"]["hits"]) if "collapse" in body else None)


def check_groups(cluster):
    port = cluster.get_port("home")
    event = {"@timestamp": 1799020800000, **VALUES_BY_TYPE}
    put_template(port, uses_keywords=False)
    call_api(port, "POST", "/readings/_doc?refresh=true", event)
    put_template(port, uses_keywords=not IS_CONTROL)
    call_api(port, "POST", "/readings/_rollover")
    call_api(port, "POST", "/readings/_doc?refresh=true", event)
    results = {field: group_values(port, field) for field in VALUES_BY_TYPE}
    is_violated = any(len(keys) != 1 or cardinality != 1 or hit_count not in (1, None) for keys, cardinality, hit_count in results.values())
    return is_violated, f"(keys, cardinality, collapsed hits) by type: {results}"


run_fault_scenario(check_groups, 1, 1)
