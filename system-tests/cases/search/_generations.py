"""A stream whose generations map the field `value` to different types."""
import sys

from common import call_api

IS_CONTROL = "--control" in sys.argv
MAX_PAGE_COUNT = 12


def write_generations(port: int, generations: list[tuple[str, list]]) -> None:
    """Writes one generation per (type, values). With --control, all get the last type."""
    serial = 0
    for number, (field_type, values) in enumerate(generations):
        properties = {"value": {"type": generations[-1][0] if IS_CONTROL else field_type}, "serial": {"type": "long"}}
        call_api(port, "PUT", "/_index_template/readings", {
            "index_patterns": ["readings"], "data_stream": {}, "template": {"mappings": {"properties": properties}}})
        if number:
            call_api(port, "POST", "/readings/_rollover")
        for value in values:
            serial += 1
            call_api(port, "POST", "/readings/_doc?refresh=true", {"@timestamp": 1799020800000, "serial": serial, "value": value})


def run_aggregation(port: int, definition: dict) -> dict:
    return call_api(port, "POST", "/readings/_search", {"size": 0, "aggs": {"result": definition}})["aggregations"]["result"]


def list_composite_buckets(port: int, order: str, page_size: int) -> list[tuple]:
    """Returns the (key, document count) pairs of at most MAX_PAGE_COUNT pages."""
    composite, buckets = {"size": page_size, "sources": [{"value": {"terms": {"field": "value", "order": order}}}]}, []
    for _ in range(MAX_PAGE_COUNT):
        page = run_aggregation(port, {"composite": composite})
        buckets += [(bucket["key"]["value"], bucket["doc_count"]) for bucket in page["buckets"]]
        if "after_key" not in page:
            break
        composite["after"] = page["after_key"]
    return buckets
