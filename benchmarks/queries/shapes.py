"""The compared searches. Each shape draws its literals and time ranges anew for every request."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_distinct, build_filter, build_metrics, build_quantiles, build_range,
                      build_search, build_terms, build_timeline, nest_aggregation)
from client import Json
from data_sets import CUSTOMER_COUNT, HOUR_MS, SERVICES, format_customer, format_shipment
from metric_shapes import METRIC_SHAPES
from order_shapes import ORDER_SHAPES
from report_shapes import REPORT_SHAPES
from playback_shapes import PLAYBACK_SHAPES
from security_shapes import SECURITY_SHAPES

# The first requests of each shape have their answers checked.
CHECKED_REQUEST_COUNT = 4


def build_size_ranges(size: int) -> Json:
    ranges = [{"to": size}, {"from": size, "to": 10 * size}, {"from": 10 * size, "to": 100 * size}, {"from": 100 * size}]
    return nest_aggregation("sizes", {"range": {"field": "bytes", "ranges": ranges}}, build_metrics("bytes", "min", "max", "avg"))


def build_distance(literals: Literals) -> Json:
    return {"geo_distance": {"distance": f"{literals.draw(20_000, 60_000)}m", "location": {"lat": literals.city[0], "lon": literals.city[1]}}}


def build_box(literals: Literals) -> Json:
    # The bounds have a fifth decimal place, so no point lies on them.
    (latitude, longitude), margin = literals.city, literals.draw(3000, 15_000) / 10_000 + 0.00005
    return {"geo_bounding_box": {"location": {"top_left": {"lat": latitude + margin, "lon": longitude - margin},
                                              "bottom_right": {"lat": latitude - margin, "lon": longitude + margin}}}}


DELAYED = {"term": {"event_type": "delayed"}}
LAST_EVENT = {"last": {"top_hits": {"size": 1, "sort": NEWEST_FIRST}}}

SHAPES: dict[str, Callable[[Literals], Search]] = {
    "text: match all": lambda v: build_search("logs"),
    "text: term": lambda v: build_search("logs", v.host),
    "text: query string": lambda v: build_search("logs", v.words),
    "text: query string, filtered": lambda v: build_search("logs", {"bool": {"must": v.words, "filter": [v.two_days, v.service]}}),
    "text: query string, by time": lambda v: build_search("logs", build_filter(v.words, v.service), sort=NEWEST_FIRST),
    "text: frequent word": lambda v: build_search("logs", {"match": {"message": v.draw_word(0, 4)}}),
    "text: exact words": lambda v: build_search("logs", {"match_phrase": {"message": f"{v.draw_word(0, 8)} {v.draw_word(10, 30)}"}}),
    "text: path prefix": lambda v: build_search("logs", {"prefix": {"path": f"/{SERVICES[v.draw(12)]}/"}}, sort=NEWEST_FIRST),
    "sort: newest": lambda v: build_search("logs", sort=NEWEST_FIRST),
    "sort: oldest, term": lambda v: build_search("logs", v.service, sort=[{"@timestamp": "asc"}]),
    "sort: newest, after": lambda v: build_search("logs", sort=NEWEST_FIRST, search_after=[v.start + HOUR_MS]),
    "sort: long": lambda v: build_search("logs", sort=[{"bytes": "desc"}]),
    "sort: double, term": lambda v: build_search("logs", v.host, sort=[{"duration": "desc"}]),
    "sort: keyword": lambda v: build_search("logs", v.two_days, sort=[{"path": "asc"}]),
    "range: time": lambda v: build_search("logs", v.two_hours),
    "range: long and term": lambda v: build_search(
        "logs", build_filter(build_range("bytes", v.size, 2 * v.size), v.service), sort=NEWEST_FIRST),
    "range: long or term, count": lambda v: build_search(
        "logs", {"bool": {"should": [build_range("bytes", v.size, 2 * v.size), v.host]}}, **COUNT_ONLY),
    "range: status, count": lambda v: build_search("logs", build_filter(build_range("status", 400, 600), v.two_days), **COUNT_ONLY),
    "range: slow requests, count": lambda v: build_search("logs", build_range("duration", v.size / 2, 3000), **COUNT_ONLY),
    "range: subnet": lambda v: build_search("logs", {"term": {"client_ip": f"10.{v.draw(256)}.0.0/16"}}, sort=NEWEST_FIRST),
    "range: buckets with metrics": lambda v: build_search("logs", aggs=build_size_ranges(v.size)),
    "date: hourly": lambda v: build_search("logs", aggs=build_timeline(v.about_an_hour)),
    "date: by minute, two hours": lambda v: build_search("logs", v.two_hours, aggs=build_timeline("1m")),
    "date: hourly, term": lambda v: build_search("logs", v.service, aggs=build_timeline(v.about_an_hour)),
    # With some time ranges, OpenSearch 3.5 fails the next two shapes with array_index_out_of_bounds_exception.
    "date: hourly > status": lambda v: build_search("logs", aggs=build_timeline(v.about_an_hour, build_terms("status", 10))),
    "date: hourly > sum, max": lambda v: build_search("logs", aggs=build_timeline(v.about_an_hour, build_metrics("duration", "sum", "max"))),
    "terms: service": lambda v: build_search("logs", aggs=build_terms("service", v.size)),
    "terms: path": lambda v: build_search("logs", v.two_days, aggs=build_terms("path", 50)),
    "terms: host > avg": lambda v: build_search("logs", v.two_days, aggs=build_terms("host", 50, build_metrics("duration", "avg"))),
    "terms: path > sum": lambda v: build_search("logs", v.two_days, aggs=build_terms("path", 20, build_metrics("bytes", "sum"))),
    "terms: service > host": lambda v: build_search("logs", v.two_days, aggs=build_terms("service", 12, build_terms("host", 5))),
    "terms: distinct hosts": lambda v: build_search("logs", aggs=build_distinct("host", precision_threshold=2000 + v.size // 4)),
    "terms: distinct sessions": lambda v: build_search("logs", v.two_days, aggs=build_distinct("session")),
    "terms: service > quantiles": lambda v: build_search("logs", v.two_days, aggs=build_terms("service", 12, build_quantiles("duration"))),
    "fleet: one shipment": lambda v: build_search(
        "fleet-*", build_filter({"term": {"shipment_id": format_shipment(v.stream, v.draw(3000, 9000))}}), sort=NEWEST_FIRST, size=20),
    "fleet: warm cargo": lambda v: build_search(
        "fleet-*", build_filter(v.day, build_range("temperature", v.draw(150, 200) / 10, 99)), sort=NEWEST_FIRST, size=50),
    "fleet: longest delays": lambda v: build_search(
        "fleet-*", build_filter(v.day, DELAYED), sort=[{"delay_minutes": "desc"}, *NEWEST_FIRST], size=20),
    "fleet: timeline > type": lambda v: build_search("fleet-*", v.day, aggs=build_timeline("30m", build_terms("event_type", 10))),
    "fleet: delays by depot": lambda v: build_search("fleet-*", build_filter(v.day, DELAYED), aggs=build_terms("depot", 20, shard_size=500)),
    "fleet: carrier > avg": lambda v: build_search("fleet-*", v.day, aggs=build_terms("carrier", 40, build_metrics("delay_minutes", "avg"))),
    "fleet: distinct shipments": lambda v: build_search("fleet-*", v.day, aggs=build_distinct("shipment_id")),
    "fleet: stream, hourly > quantiles": lambda v: build_search(v.one_stream, v.day, aggs=build_timeline("1h", build_quantiles("temperature"))),
    "fleet: stream, vehicle > odometer": lambda v: build_search(
        v.one_stream, v.day, aggs=build_terms("vehicle_id", 400, build_metrics("odometer_km", "min", "max"))),
    "fleet: stream, vehicle > last event": lambda v: build_search(v.one_stream, v.day, aggs=build_terms("vehicle_id", 400, LAST_EVENT)),
    "parcels: distance": lambda v: build_search("parcels", build_filter(build_distance(v)), sort=NEWEST_FIRST),
    "parcels: box, count": lambda v: build_search("parcels", build_filter(build_box(v)), **COUNT_ONLY),
    "parcels: wildcard": lambda v: build_search("parcels", {"wildcard": {"customer": f"*{v.draw_word(0, 500)[1:]}-0*"}}, sort=NEWEST_FIRST),
    "parcels: prefix, count": lambda v: build_search("parcels", {"prefix": {"customer": v.draw_word(0, 500)[:2]}}, **COUNT_ONLY),
    "parcels: 3,000 terms": lambda v: build_search(
        "parcels", build_filter({"terms": {"customer": [format_customer(v.draw(CUSTOMER_COUNT)) for _ in range(3000)]}}),
        sort=NEWEST_FIRST, track_total_hits=True),
    "parcels: unrated, not a tag": lambda v: build_search("parcels", {"bool": {
        "filter": v.day, "must_not": [{"exists": {"field": "rating"}}, {"term": {"tags": f"tag-{v.draw(5):03}"}}]}}, **COUNT_ONLY),
    "parcels: tags > price": lambda v: build_search("parcels", v.day, aggs=build_terms("tags", 20, build_metrics("item_prices", "sum", "max"))),
    "parcels: courier > rating": lambda v: build_search(
        "parcels", v.day, aggs=build_terms("courier", 30, build_metrics("rating", "avg"), missing="none")),
    "parcels: customer > courier": lambda v: build_search("parcels", v.day, aggs=build_terms("customer", 100, build_terms("courier", 5))),
    "parcels: city > customer": lambda v: build_search("parcels", v.day, aggs=build_terms("city", 60, build_terms("customer", 5))),
    "parcels: city > heaviest": lambda v: build_search("parcels", v.day, aggs=build_terms(
        "city", 60, {"heaviest": {"top_hits": {"size": 3, "sort": [{"weight_kg": "desc"}, *NEWEST_FIRST]}}})),
    "parcels: weight histogram": lambda v: build_search(
        "parcels", v.day, aggs={"weights": {"histogram": {"field": "weight_kg", "interval": 0.5}}}),
    "mixed: few values, then time": lambda v: build_search("logs", v.two_days, sort=[{"service": "asc"}, *NEWEST_FIRST]),
    "mixed: deep page by long": lambda v: build_search(
        "logs", v.service, sort=[{"bytes": "asc"}, *NEWEST_FIRST], search_after=[10 * v.size, v.start]),
    "mixed: collapse": lambda v: build_search("logs", v.two_days, sort=NEWEST_FIRST, collapse={"field": "service"}, size=20),
    # With a bare range query and a limited count, OpenSearch 3.5 sorts only its first matches by distance.
    "mixed: nearest": lambda v: build_search(
        "parcels", build_filter(v.day), track_total_hits=True,
        sort=[{"_geo_distance": {"location": {"lat": v.city[0], "lon": v.city[1] + v.size / 1e5}}}]),
    "mixed: two of three": lambda v: build_search("logs", build_filter({"bool": {"minimum_should_match": 2, "should": [
        v.service, build_range("status", 400, 600), build_range("bytes", v.size, 9 * v.size)]}}), **COUNT_ONLY),
    "mixed: errors with timeline": lambda v: build_search("logs", {"bool": {"filter": v.two_days, "must_not": {"term": {"status": 200}}}},
                                                          sort=NEWEST_FIRST, size=100, aggs=build_terms("service", 12)),
    "mixed: local days": lambda v: build_search("logs", v.host, aggs=nest_aggregation(
        "days", {"date_histogram": {"field": "@timestamp", "calendar_interval": "day", "time_zone": "Europe/Rome"}},
        build_metrics("bytes", "stats"))),
    "mixed: error rate by host": lambda v: build_search("logs", v.two_days, aggs=build_terms(
        "host", 20, {"errors": {"filter": build_range("status", 400, 600)}}, order={"errors": "desc"}, shard_size=1500)),
    "mixed: slowest paths": lambda v: build_search(
        "logs", v.two_days, aggs=build_terms("path", 10, build_metrics("duration", "max"), order=[{"max": "desc"}, {"_key": "asc"}])),
    "mixed: service > distinct addresses": lambda v: build_search("logs", v.two_days, aggs=build_terms("service", 12, build_distinct("client_ip"))),
    "mixed: distinct numbers": lambda v: build_search("logs", v.two_days, aggs=build_distinct("bytes")),
    "mixed: terms of a long": lambda v: build_search("logs", v.two_hours, aggs=build_terms("bytes", 10)),
    "mixed: three levels": lambda v: build_search(
        "logs", v.two_days, aggs=build_terms("service", 12, build_terms("status", 7, build_metrics("duration", "avg", "max")))),
    "mixed: word with facets": lambda v: build_search(
        "logs", {"match": {"message": v.draw_word(20, 60)}}, size=10, aggs={**build_terms("service", 12), **build_terms("status", 7)}),
    "live: newest of a host": lambda v: build_search("live", build_filter(v.until_now, v.host), sort=NEWEST_FIRST),
    "live: path": lambda v: build_search("live", v.until_now, aggs=build_terms("path", 20)),
    "live: host > distinct sessions": lambda v: build_search(
        "live", build_filter(v.until_now, v.service), aggs=build_terms("host", 10, build_distinct("session"))),
    **ORDER_SHAPES,
    **SECURITY_SHAPES,
    **PLAYBACK_SHAPES,
    **METRIC_SHAPES,
    **REPORT_SHAPES,
}


def draw_search(shape: str, request_index: int) -> Search:
    """Returns the same search for the same arguments, so both systems get equal requests."""
    return SHAPES[shape](Literals(f"{shape} {request_index}", request_index < CHECKED_REQUEST_COUNT))


def get_data_set_name(shape: str) -> str:
    return draw_search(shape, 0).target.split("-")[0]
