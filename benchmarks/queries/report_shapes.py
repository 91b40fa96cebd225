"""Further searches of the orders, the security events and the metrics, as reports and search pages send them."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_composite, build_distinct, build_exists, build_filter, build_metrics,
                      build_quantiles, build_range, build_term, build_terms, build_timeline, nest_aggregation)
from data_sets import DAY_MS, USER_COUNT, format_address, format_user
from metric_shapes import IS_READY, draw_namespace, search_metrics
from order_shapes import REVENUE, draw_category, draw_country, draw_text, search_orders
from security_shapes import FAILED, build_negation, build_query_string, search_events

REPORT_SHAPES: dict[str, Callable[[Literals], Search]] = {
    "reports: most fields": lambda v: search_orders({"bool": {
        "must": {"multi_match": {"query": draw_text(v), "fields": ["title", "review"], "type": "most_fields"}}, "filter": draw_country(v)}}, size=30),
    "reports: words or their phrase": lambda v: search_orders({"bool": {
        "must": {"match": {"review": (text := f"{v.draw_word(3, 20)} {v.draw_word(3, 20)}")}}, "should": {"match_phrase": {"review": text}}}}),
    "reports: completion": lambda v: search_orders({"match_phrase_prefix": {"title": f"{v.draw_word(5, 30)} {v.draw_word(0, 30)[:3]}"}}),
    "reports: words by price": lambda v: search_orders(
        {"match": {"title": draw_text(v)}}, sort=[{"total": "asc"}, *NEWEST_FIRST], size=24, track_scores=True),
    "reports: nearby gifts": lambda v: search_orders(build_filter(
        {"geo_distance": {"distance": f"{v.size * 20}m", "destination": {"lat": v.city[0], "lon": v.city[1]}}}, build_term("is_gift", True)),
        sort=[{"discount": "desc"}, *NEWEST_FIRST]),
    "reports: no coupon, no review": lambda v: search_orders(
        build_filter(draw_category(v), build_negation(build_exists("coupon"), build_exists("review"))), sort=[{"buyer.age": "asc"}, {"order_id": "desc"}]),
    "reports: late promises": lambda v: search_orders(build_filter(
        build_range("promised", v.start + 30 * DAY_MS, v.start + 200 * DAY_MS), {"terms": {"state": ["paid", "shipped"]}}), **COUNT_ONLY),
    "reports: weekly promises": lambda v: search_orders(draw_category(v), aggs=nest_aggregation(
        "weeks", {"date_histogram": {"field": "promised", "calendar_interval": "week", "time_zone": "Asia/Tokyo"}}, build_metrics("quantity", "sum"))),
    "reports: category > products": lambda v: search_orders(v.two_days, aggs=build_terms("category", 10, build_terms("sku", 5, shard_size=500))),
    "reports: coupon > value": lambda v: search_orders(v.two_days, aggs=build_terms("coupon", 50, {**REVENUE, **build_distinct("buyer.country")})),
    "reports: distinct orders": lambda v: search_orders(build_filter(v.two_days, draw_country(v)), aggs=build_distinct("order_id")),
    "reports: rings": lambda v: search_orders(v.two_days, aggs={"rings": {"geo_distance": {
        "field": "destination", "origin": {"lat": v.city[0], "lon": v.city[1]}, "unit": "km", "ranges": [{"to": 50}, {"from": 50, "to": 500}, {"from": 500}]}}}),
    "reports: best review of a country": lambda v: search_orders({"match": {"review": v.draw_word(20, 100)}}, aggs=build_terms(
        "buyer.country", 10, {"best": {"top_hits": {"size": 2, "sort": [{"stars": "desc"}, *NEWEST_FIRST]}}})),
    "reports: user or address": lambda v: search_events({"bool": {"should": [
        build_term("user", format_user(v.draw(USER_COUNT))), build_term("source.ip", format_address(v.draw(3000))),
        build_term("target.ip", format_address(10**6 + v.draw(9000)))]}}, sort=NEWEST_FIRST, size=50),
    "reports: hosts of a zone": lambda v: search_events(
        build_filter(v.two_hours, {"wildcard": {"host": f"srv-0{v.draw(10)}*.zone1"}}, FAILED), sort=[{"@timestamp": "asc"}], size=100),
    "reports: all but three words": lambda v: search_events(build_filter(v.two_days, build_query_string(
        f"_exists_:command AND NOT command:({v.draw_word(0, 4)} OR {v.draw_word(4, 9)} OR {v.draw_word(9, 30)})")), sort=NEWEST_FIRST, size=100),
    "reports: range of addresses": lambda v: search_events(
        {"range": {"source.ip": {"gte": f"{v.draw(1, 90)}.0.0.0", "lt": "150.0.0.0"}}}, sort=[{"nanos": "desc"}, *NEWEST_FIRST]),
    "reports: users in order": lambda v: search_events(build_filter(v.two_days, FAILED), sort=[{"user": "asc"}, *NEWEST_FIRST], size=100),
    "reports: any failure": lambda v: search_events(build_filter(v.two_days, FAILED, build_range("severity", 8, 10)), size=1, track_total_hits=False),
    "reports: severity > failures": lambda v: search_events(v.two_days, aggs=build_terms(
        "severity", 10, nest_aggregation("failures", {"filter": FAILED}, build_terms("labels.team", 3)))),
    "reports: transfer sizes": lambda v: search_events(v.two_days, aggs=build_terms("action", 7, build_quantiles("source.port"))),
    "reports: hosts by traffic": lambda v: search_events(build_filter(v.two_days, build_term("target.port", 443)), aggs=build_terms(
        "host", 15, {**build_metrics("bytes", "sum"), **build_metrics("nanos", "avg")}, order={"sum": "desc"})),
    "reports: page of addresses": lambda v: search_events(v.two_days, aggs=build_composite(
        100, {"address": {"terms": {"field": "source.ip"}}}, after={"address": format_address(v.draw(9999))})),
    "reports: page of ports": lambda v: search_events(aggs=build_composite(
        200, {"port": {"terms": {"field": "source.port"}}}, build_metrics("risk", "max"), after={"port": 10 * v.size})),
    "reports: second by second": lambda v: search_metrics(build_filter(v.two_hours, IS_READY), aggs=build_timeline("5s", build_metrics("cpu", "avg"))),
    "reports: samples by region": lambda v: search_metrics(build_filter(v.two_days, draw_namespace(v)), aggs=build_terms(
        "region", 3, {"bands": {"histogram": {"field": "latencies", "interval": 25}}})),
    "reports: counter values": lambda v: search_metrics(v.two_days, aggs={**build_distinct("requests"), **build_metrics("latencies", "value_count")}),
    "reports: smallest memory": lambda v: search_metrics(
        build_filter(v.two_days, build_negation(draw_namespace(v))), sort=[{"memory": "asc"}, *NEWEST_FIRST], size=200),
}
