"""Searches of a shop's orders."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_composite, build_distinct, build_exists, build_filter, build_metrics,
                      build_quantiles, build_range, build_search, build_term, build_terms, build_timeline, nest_aggregation)
from client import Json
from data_sets import DAY_MS, HOUR_MS, PRODUCT_COUNT, format_email, format_product


def search_orders(query: Json = None, **body: Json) -> Search:
    return build_search("orders", query, **body)


def draw_country(literals: Literals) -> Json:
    return build_term("buyer.country", f"C{literals.draw(1, 12):02}")


def draw_category(literals: Literals) -> Json:
    return build_term("category", f"category-{literals.draw(90):02}")


def draw_text(literals: Literals) -> str:
    return f"{literals.draw_word(2, 12)} {literals.draw_word(12, 60)} {literals.draw_word(60, 600)}"


def draw_triangle(literals: Literals) -> Json:
    (latitude, longitude), size = literals.city, literals.draw(5000, 20_000) / 10_000 + 0.000_037
    points = [(latitude - size, longitude - size), (latitude + size * 0.93, longitude + 0.000_013), (latitude - size * 0.71, longitude + size)]
    return {"geo_polygon": {"destination": {"points": [{"lat": lat, "lon": lon} for lat, lon in points]}}}


REVENUE = build_metrics("total", "sum")
BY_COUNTRY = {"terms": {"field": "buyer.country"}}

ORDER_SHAPES: dict[str, Callable[[Literals], Search]] = {
    "orders: by id prefix": lambda v: search_orders({"prefix": {"order_id": f"{v.draw(4096):03x}"}}, sort=NEWEST_FIRST),
    "orders: of a buyer": lambda v: search_orders(build_term("buyer.email", format_email(v.draw(1000))), sort=NEWEST_FIRST, size=50),
    "orders: two texts": lambda v: search_orders({"multi_match": {"query": draw_text(v), "fields": ["title^2", "review"]}}),
    "orders: all words": lambda v: search_orders({"match": {"review": {"query": f"{v.draw_word(0, 6)} {v.draw_word(6, 40)}", "operator": "and"}}}),
    "orders: words, boosted filters": lambda v: search_orders({"bool": {
        "must": {"match": {"title": draw_text(v)}}, "should": [build_range("stars", 4, 6), draw_category(v)],
        "must_not": build_term("state", "cancelled")}}),
    "orders: sloppy phrase": lambda v: search_orders({"match_phrase": {"review": {"query": f"{v.draw_word(1, 8)} {v.draw_word(8, 40)}", "slop": 3}}}),
    "orders: phrase prefix": lambda v: search_orders(
        build_filter({"match_phrase_prefix": {"title": f"{v.draw_word(0, 12)} {v.draw_word(10, 90)[:2]}"}}), sort=NEWEST_FIRST),
    "orders: fuzzy word": lambda v: search_orders(
        build_filter({"fuzzy": {"title": {"value": v.draw_word(20, 2000), "fuzziness": 1}}}), sort=NEWEST_FIRST),
    "orders: fuzzy email": lambda v: search_orders(
        build_filter({"fuzzy": {"buyer.email": {"value": format_email(v.draw(200_000))[1:]}}}), sort=NEWEST_FIRST),
    "orders: regexp": lambda v: search_orders(
        {"regexp": {"buyer.email": f"[a-f].*{v.draw(10, 97)}@{v.draw_word(0, 23)}.*"}}, sort=NEWEST_FIRST, track_total_hits=True),
    "orders: highlighted": lambda v: search_orders({"match": {"review": v.draw_word(30, 300)}}, highlight={"fields": {"review": {}}}, size=20),
    "orders: deep boolean": lambda v: search_orders({"bool": {"filter": [v.two_days, {"bool": {"should": [
        build_filter(draw_country(v), build_range("total", v.size / 50, 900), {"bool": {"must_not": build_term("is_gift", True)}}),
        build_filter(draw_category(v), {"bool": {"should": [build_exists("coupon"), build_range("quantity", 4, 9)]}})]}}],
        "must_not": {"terms": {"state": ["cancelled", "returned"]}}}}, sort=[{"total": "desc"}, *NEWEST_FIRST], track_total_hits=True),
    "orders: sparse sort": lambda v: search_orders(v.two_days, sort=[{"stars": "asc"}, *NEWEST_FIRST]),
    "orders: three sort keys": lambda v: search_orders(v.two_days, sort=[{"is_gift": "desc"}, {"state": "asc"}, {"total": "desc"}, *NEWEST_FIRST]),
    "orders: sort by products": lambda v: search_orders(v.two_days, sort=[{"sku": "desc"}, *NEWEST_FIRST], size=25),
    "orders: page by id": lambda v: search_orders(sort=[{"order_id": "asc"}], search_after=[f"{v.draw(2**50):014x}"], size=100),
    "orders: 2,000 hits": lambda v: search_orders(v.two_days, sort=[{"promised": "asc"}, *NEWEST_FIRST], size=2000),
    "orders: far page": lambda v: search_orders(draw_country(v), sort=NEWEST_FIRST, size=20, **{"from": v.size}),
    "orders: overdue": lambda v: search_orders(
        build_filter(build_range("promised", v.start + DAY_MS, v.start + DAY_MS + 6 * HOUR_MS), build_term("state", "paid")), sort=[{"promised": "asc"}, *NEWEST_FIRST]),
    "orders: polygon": lambda v: search_orders(build_filter(draw_triangle(v)), **COUNT_ONLY),
    "orders: collapse buyers": lambda v: search_orders(draw_category(v), sort=[{"total": "desc"}, *NEWEST_FIRST], collapse={"field": "buyer.email"}, size=30),
    "orders: facets, post filter": lambda v: search_orders(
        {"match": {"title": v.draw_word(3, 30)}}, post_filter=draw_category(v), size=24,
        aggs={**build_terms("category", 20), **build_terms("state", 5), "prices": {"histogram": {"field": "total", "interval": 100}}}),
    "orders: best sellers": lambda v: search_orders(v.two_days, aggs=build_terms("sku", 20, REVENUE, order={"sum": "desc"})),
    "orders: best buyers": lambda v: search_orders(v.two_days, aggs=build_terms("buyer.email", 10, {**REVENUE, **build_distinct("sku")})),
    "orders: months > country": lambda v: search_orders(v.two_days, aggs=nest_aggregation(
        "months", {"date_histogram": {"field": "promised", "calendar_interval": "month", "time_zone": "America/New_York"}},
        build_terms("buyer.country", 5, REVENUE))),
    "orders: hourly buyers": lambda v: search_orders(
        build_filter(v.two_days, build_term("is_gift", False)), aggs=build_timeline("1h", build_distinct("buyer.email"))),
    "orders: funnel": lambda v: search_orders(v.two_days, aggs=nest_aggregation("stages", {"filters": {"other_bucket": True, "filters": {
        "gift": build_term("is_gift", True), "large": build_range("total", v.size / 10, 2000), "reviewed": build_exists("review")}}},
        build_metrics("total", "avg"))),
    "orders: without coupon": lambda v: search_orders(v.two_days, aggs={"none": {"missing": {"field": "coupon"}}, **build_terms("coupon", 10)}),
    "orders: spread by state": lambda v: search_orders(v.two_days, aggs=build_terms("state", 5, build_metrics("discount", "extended_stats"))),
    "orders: weighted stars": lambda v: search_orders(v.two_days, aggs=build_terms(
        "category", 90, {"stars": {"weighted_avg": {"value": {"field": "stars"}, "weight": {"field": "total"}}}})),
    "orders: ages > quantiles": lambda v: search_orders(draw_country(v), aggs=nest_aggregation(
        "ages", {"histogram": {"field": "buyer.age", "interval": 10}}, build_quantiles("total"))),
    "orders: country and state": lambda v: search_orders(v.two_days, aggs={"pairs": {"multi_terms": {
        "terms": [{"field": "buyer.country"}, {"field": "state"}], "size": 20, "shard_size": 500}}}),
    "orders: page of country and hour": lambda v: search_orders(v.two_days, aggs=build_composite(
        1000, {"country": BY_COUNTRY, "hour": {"date_histogram": {"field": "@timestamp", "fixed_interval": "1h"}}})),
    "orders: page of hour and country": lambda v: search_orders(aggs=build_composite(
        200, {"hour": {"date_histogram": {"field": "@timestamp", "fixed_interval": "1h"}}, "country": BY_COUNTRY}, REVENUE,
        after={"hour": v.start // HOUR_MS * HOUR_MS, "country": "C05"})),
    "orders: page of buyers": lambda v: search_orders(aggs=build_composite(
        500, {"buyer": {"terms": {"field": "buyer.email"}}}, REVENUE, after={"buyer": format_email(v.draw(200_000))})),
    "orders: included products": lambda v: search_orders(v.two_days, aggs=build_terms("sku", 10, include=f"SKU-{v.draw(10, 99)}.*")),
    "orders: listed products": lambda v: search_orders(
        build_filter({"terms": {"sku": [format_product(v.draw(PRODUCT_COUNT)) for _ in range(40)]}}), aggs=build_terms("buyer.country", 10, REVENUE)),
    "orders: map with centroids": lambda v: search_orders(v.two_days, aggs=nest_aggregation(
        "cells", {"geohash_grid": {"field": "destination", "precision": 3}}, build_metrics("destination", "geo_centroid"))),
    "orders: running revenue": lambda v: search_orders(build_filter(v.two_days, draw_category(v)), aggs=build_timeline("30m", {
        **REVENUE, "running": {"cumulative_sum": {"buckets_path": "sum"}},
        "mean": {"bucket_script": {"buckets_path": {"sum": "sum", "count": "_count"}, "script": "params.sum / params.count"}}})),
    "orders: automatic intervals": lambda v: search_orders(v.two_days, aggs=nest_aggregation(
        "timeline", {"auto_date_histogram": {"field": "promised", "buckets": 30}}, REVENUE)),
    "orders: named queries": lambda v: search_orders({"bool": {"should": [
        {"match": {"title": {"query": v.draw_word(20, 200), "_name": "title"}}}, {"exists": {"field": "coupon", "_name": "coupon"}},
        {"range": {"total": {"gte": 1000 + v.size / 100, "_name": "large"}}}]}}, sort=NEWEST_FIRST, size=50),
    "orders: inner hits": lambda v: search_orders(draw_country(v), sort=NEWEST_FIRST, size=20, collapse={
        "field": "buyer.email", "inner_hits": {"name": "largest", "size": 3, "sort": [{"total": "desc"}, *NEWEST_FIRST]}}),
}
