"""Searches of the metrics of containers."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_composite, build_distinct, build_exists, build_filter, build_metrics,
                      build_quantiles, build_range, build_search, build_term, build_terms, build_timeline, nest_aggregation)
from client import Json
from data_sets import POD_COUNT, SERVICES, format_pod


def search_metrics(query: Json = None, **body: Json) -> Search:
    return build_search("metrics", query, **body)


def draw_namespace(literals: Literals) -> Json:
    return build_term("namespace", SERVICES[literals.draw(12)])


def draw_pods(literals: Literals, count: int) -> Json:
    return {"terms": {"pod": [format_pod(literals.draw(POD_COUNT)) for _ in range(count)]}}


MEAN_CPU = build_metrics("cpu", "avg")
IS_READY = build_term("is_ready", True)

METRIC_SHAPES: dict[str, Callable[[Literals], Search]] = {
    "metrics: series of a pod": lambda v: search_metrics(
        build_filter(v.two_days, draw_pods(v, 1)), sort=[{"@timestamp": "asc"}], size=100, _source=["@timestamp", "cpu"]),
    "metrics: hottest": lambda v: search_metrics(build_filter(v.two_hours, IS_READY), sort=[{"cpu": "desc"}, {"memory": "desc"}], size=20),
    "metrics: not ready": lambda v: search_metrics(build_filter(v.two_days, build_term("is_ready", False), build_term("region", "ap")), sort=NEWEST_FIRST),
    "metrics: three thresholds": lambda v: search_metrics(build_filter(
        v.two_days, build_range("cpu", v.size / 10_000, 1), build_range("memory", 2**30, 2**31), build_range("load", 2, 6)), **COUNT_ONLY),
    "metrics: slow samples": lambda v: search_metrics(
        build_filter(draw_namespace(v), build_range("latencies", 100 + v.size / 200, 999)), sort=[{"latencies": "desc"}, *NEWEST_FIRST]),
    "metrics: mean sample": lambda v: search_metrics(
        build_filter(v.two_hours), sort=[{"latencies": {"order": "desc", "mode": "avg"}}, *NEWEST_FIRST], track_total_hits=True),
    "metrics: both flags": lambda v: search_metrics({"bool": {
        "filter": [build_term("flags", f"f{v.draw(3)}"), build_term("flags", f"f{v.draw(3, 12)}")], "must_not": [draw_namespace(v), build_exists("event")]}},
        sort=NEWEST_FIRST, size=50),
    "metrics: scored labels": lambda v: search_metrics({"bool": {"should": [
        {"constant_score": {"filter": draw_namespace(v), "boost": 3}}, {"constant_score": {"filter": build_range("cpu", 0.8, 2), "boost": 2}},
        {"prefix": {"node": f"n{v.draw(18):02}"}}]}}),
    "metrics: events, newest of the best": lambda v: search_metrics(
        {"bool": {"must": {"match": {"event": f"{v.draw_word(0, 20)} {v.draw_word(20, 200)}"}}, "filter": v.two_days}}, sort=["_score", *NEWEST_FIRST]),
    "metrics: events with a prefix": lambda v: search_metrics(
        {"query_string": {"query": f"event:{v.draw_word(0, 50)[:2]}* AND restarts:[2 TO *] AND -region:us"}}, sort=NEWEST_FIRST),
    "metrics: trace suffix": lambda v: search_metrics({"wildcard": {"trace": f"*{v.draw(4096):03x}"}}, sort=NEWEST_FIRST),
    "metrics: restarts, missing first": lambda v: search_metrics(
        build_filter(draw_namespace(v)), sort=[{"restarts": {"order": "desc", "missing": "_first"}}, *NEWEST_FIRST]),
    "metrics: by version and pod": lambda v: search_metrics(
        build_filter(v.two_days), sort=[{"version": "desc"}, {"pod": "asc"}, *NEWEST_FIRST], size=50, **{"from": 100}),
    "metrics: page by counter": lambda v: search_metrics(
        build_term("region", "eu"), sort=[{"requests": "desc"}, *NEWEST_FIRST], search_after=[10 * v.size, v.start], size=100),
    "metrics: peak of each node": lambda v: search_metrics(
        build_filter(v.two_days), sort=[{"memory": "desc"}, *NEWEST_FIRST], collapse={"field": "node"}, size=50),
    "metrics: ten pods > timeline": lambda v: search_metrics(
        build_filter(v.two_days, draw_pods(v, 10)), aggs=build_terms("pod", 10, build_timeline("1h", MEAN_CPU))),
    "metrics: request rate": lambda v: search_metrics(build_filter(v.two_days, draw_pods(v, 1)), aggs=build_timeline(
        "15m", {**build_metrics("requests", "max"), "rate": {"derivative": {"buckets_path": "max"}}})),
    "metrics: namespace > timeline > five": lambda v: search_metrics(build_filter(v.two_days, IS_READY), aggs=build_terms(
        "namespace", 12, build_timeline("2h", {**build_metrics("cpu", "avg", "max"), **build_metrics("memory", "min", "sum"), **build_metrics("load", "stats")}))),
    "metrics: timeline > busiest pods": lambda v: search_metrics(build_filter(v.two_days, draw_namespace(v)), aggs=build_timeline(
        "3h", build_terms("pod", 3, MEAN_CPU, order={"avg": "desc"}, shard_size=500))),
    "metrics: two hours by minute": lambda v: search_metrics(build_filter(v.two_hours, IS_READY), aggs=build_timeline("1m", build_quantiles("cpu"))),
    "metrics: sample quantiles": lambda v: search_metrics(v.two_days, aggs=build_quantiles("latencies")),
    "metrics: memory histogram": lambda v: search_metrics(v.two_days, aggs={"sizes": {"histogram": {"field": "memory", "interval": 2**25}}}),
    "metrics: load bands > pods": lambda v: search_metrics(v.two_days, aggs=nest_aggregation(
        "bands", {"range": {"field": "load", "ranges": [{"to": 1}, {"from": 0.5, "to": 4}, {"from": 4}]}}, build_distinct("pod"))),
    "metrics: versions in use": lambda v: search_metrics(v.two_hours, aggs=build_terms("version", 20, build_distinct("node"), order={"_key": "desc"})),
    "metrics: every namespace": lambda v: search_metrics(
        build_filter(v.two_hours, build_range("restarts", 10, 99)), aggs=build_terms("namespace", 12, min_doc_count=0)),
    "metrics: flags > readiness": lambda v: search_metrics(v.two_days, aggs=build_terms("flags", 12, build_terms("is_ready", 2))),
    "metrics: node > health": lambda v: search_metrics(v.two_days, aggs=build_terms("node", 180, {"health": {"filters": {"filters": {
        "hot": build_range("cpu", 0.7, 2), "down": build_term("is_ready", False), "noisy": {"match": {"event": v.draw_word(0, 9)}}}}}})),
    "metrics: latest of 100 pods": lambda v: search_metrics(build_filter(v.two_days, draw_namespace(v)), aggs=build_terms(
        "pod", 100, {"last": {"top_hits": {"size": 1, "sort": NEWEST_FIRST, "_source": ["cpu"]}}}, order={"_key": "asc"})),
    "metrics: page of node and pod": lambda v: search_metrics(v.two_days, aggs=build_composite(
        300, {"node": {"terms": {"field": "node"}}, "pod": {"terms": {"field": "pod"}}}, MEAN_CPU, after={"node": f"n{v.draw(150):03}", "pod": ""})),
    "metrics: totals": lambda v: search_metrics(v.two_hours, aggs={**build_metrics("memory", "sum"), **build_metrics("cpu", "extended_stats")}),
}
