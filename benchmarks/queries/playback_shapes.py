"""Searches of a video service's playback events: quality dashboards, support tools, alerts and exports."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_composite, build_distinct, build_exists, build_filter, build_metrics,
                      build_quantiles, build_range, build_search, build_term, build_terms, build_timeline, nest_aggregation)
from client import Json
from data_sets import (HOUR_MS, PLAYBACK_BULK_COUNT, PLAYBACK_CDNS, PLAYBACK_PLATFORMS, PLAYBACK_SPAN_MS, START_MS, TITLE_COUNT, VIEWER_COUNT,
                       format_playback_session, format_title, format_viewer)


def search_playback(query: Json = None, **body: Json) -> Search:
    return build_search("playback", query, **body)


def draw_window(literals: Literals, hours: float) -> Json:
    start = START_MS + literals.draw(int(PLAYBACK_SPAN_MS - hours * HOUR_MS))
    return build_range("@timestamp", start, start + int(hours * HOUR_MS))


def draw_cdn(literals: Literals) -> Json:
    return build_term("cdn.name", PLAYBACK_CDNS[literals.draw(len(PLAYBACK_CDNS))])


def draw_platform(literals: Literals) -> Json:
    return build_term("device.platform", PLAYBACK_PLATFORMS[literals.draw(len(PLAYBACK_PLATFORMS))])


def draw_title(literals: Literals, end_rank: int = 200) -> Json:
    return build_term("content.id", format_title(literals.draw(end_rank)))


def draw_viewer(literals: Literals) -> Json:
    return build_term("viewer", format_viewer(literals.draw(VIEWER_COUNT // 20)))


def draw_countries(literals: Literals, count: int) -> Json:
    return {"terms": {"country": [f"N{literals.draw(30):02}" for _ in range(count)]}}


def build_minimum(field: str, value: float) -> Json:
    return {"range": {field: {"gte": value}}}


def build_ratio(numerator: str, denominator: str) -> Json:
    return {"ratio": {"bucket_script": {"buckets_path": {"part": numerator, "whole": denominator}, "script": "params.part / params.whole"}}}


def search_dashboard(literals: Literals, hours: float, *clauses: Json, aggs: Json) -> Search:
    return search_playback(build_filter(draw_window(literals, hours), *clauses), aggs=aggs)


IS_ERROR, IS_START, IS_STALL = (build_term("event", event) for event in ("error", "start", "stall"))
WATCHED = {"watched": {"sum": {"field": "watched_ms"}}}

PLAYBACK_SHAPES: dict[str, Callable[[Literals], Search]] = {
    "playback: a viewer's history": lambda v: search_playback(build_filter(draw_viewer(v)), sort=NEWEST_FIRST, size=50),
    "playback: a session in order": lambda v: search_playback(
        build_filter(build_term("session", format_playback_session(v.draw(PLAYBACK_BULK_COUNT * 300)))), sort=[{"@timestamp": "asc"}], size=500),
    "playback: a viewer's latest event per title": lambda v: search_playback(
        build_filter(draw_viewer(v)), collapse={"field": "content.id"}, sort=NEWEST_FIRST, size=20),
    "playback: third page of a platform's errors": lambda v: search_playback(
        build_filter(draw_window(v, 12), IS_ERROR, draw_platform(v)), sort=NEWEST_FIRST, size=25, **{"from": 50}),
    "playback: page after a time": lambda v: search_playback(
        build_filter(draw_cdn(v), draw_countries(v, 3)), sort=NEWEST_FIRST, search_after=[START_MS + v.draw(PLAYBACK_SPAN_MS)], size=200,
        track_total_hits=False),
    "playback: slowest starts": lambda v: search_playback(
        build_filter(draw_window(v, 6), IS_START, draw_countries(v, 5)), sort=[{"startup_ms": "desc"}, *NEWEST_FIRST], size=30),
    "playback: error text on a version": lambda v: search_playback(
        build_filter(draw_window(v, 24), {"match": {"error.message": {"query": f"{v.draw_word(0, 6)} {v.draw_word(6, 40)}", "operator": "and"}}},
                     {"prefix": {"device.app_version": f"{v.draw(7, 10)}."}}), sort=NEWEST_FIRST, size=50),
    "playback: search bar": lambda v: search_playback(
        build_filter(draw_window(v, 4), {"query_string": {
            "query": f"event:(error OR stall) AND NOT cdn.name:{PLAYBACK_CDNS[v.draw(5)]} AND bitrate_kbps:<{v.draw(1000, 4000)}"}}),
        sort=NEWEST_FIRST, size=100, track_total_hits=True, aggs=build_timeline("5m")),
    "playback: title as typed": lambda v: search_playback(
        build_filter(draw_window(v, 24), {"match_phrase_prefix": {"content.name": v.draw_word(0, 60)[:3]}}), aggs=build_terms("content.id", 10)),
    "playback: edges by pattern": lambda v: search_dashboard(
        v, 3, {"wildcard": {"cdn.edge": f"*-pop{v.draw(40):02}-*"}}, aggs=build_terms("cdn.edge", 20, build_metrics("throughput_mbps", "avg"))),
    "playback: errors of a subnet, count": lambda v: search_playback(
        build_filter(IS_ERROR, build_term("client_ip", f"{v.draw(1, 200)}.{v.draw(4) * 64}.0.0/10")), **COUNT_ONLY),
    "playback: alert on long stalls": lambda v: search_playback(
        build_filter(draw_window(v, 0.5), IS_STALL, build_minimum("stall_ms", v.draw(1000, 3000)), draw_cdn(v)), **COUNT_ONLY),
    "playback: concurrent viewers": lambda v: search_dashboard(v, 3, aggs=build_timeline("5m", build_distinct("session"))),
    "playback: stall ratio by CDN over time": lambda v: search_dashboard(v, 12, aggs=build_terms("cdn.name", 5, build_timeline("15m", {
        **WATCHED, "stalled": {"sum": {"field": "stall_ms"}}, **build_ratio("stalled", "watched")}))),
    "playback: startup percentiles by platform": lambda v: search_dashboard(
        v, 24, IS_START, aggs=build_terms("device.platform", 10, build_quantiles("startup_ms"))),
    "playback: error rate by version": lambda v: search_dashboard(v, 24, draw_platform(v), aggs=build_terms("device.app_version", 30, {
        "errors": {"filter": IS_ERROR}, **build_ratio("errors>_count", "_count")})),
    "playback: top titles by watch time": lambda v: search_dashboard(
        v, 24, draw_countries(v, 2), aggs=build_terms("content.id", 20, WATCHED, order={"watched": "desc"}, shard_size=TITLE_COUNT)),
    "playback: audience retention": lambda v: search_playback(build_filter(draw_title(v, 20), build_term("event", "heartbeat")), aggs=nest_aggregation(
        "position", {"histogram": {"field": "position_s", "interval": v.draw(60, 180)}}, build_distinct("viewer"))),
    "playback: bitrate heat map": lambda v: search_dashboard(v, 6, draw_cdn(v), aggs=build_timeline("10m", nest_aggregation(
        "bitrate", {"histogram": {"field": "bitrate_kbps", "interval": 1000, "min_doc_count": 1}}))),
    "playback: funnel": lambda v: search_dashboard(v, 24, draw_title(v), aggs=nest_aggregation("steps", {"filters": {"filters": {
        "started": IS_START, "halfway": build_minimum("position_s", 1800), "ended": build_term("event", "end"), "failed": IS_ERROR}}},
        build_distinct("session"))),
    "playback: worst networks": lambda v: search_dashboard(v, 2, aggs=build_terms(
        "asn", 15, {"mean": {"avg": {"field": "throughput_mbps"}}}, order={"mean": "asc"}, min_doc_count=v.draw(5, 20), shard_size=5000)),
    "playback: error codes with an example": lambda v: search_dashboard(v, 12, build_exists("error.code"), aggs=build_terms(
        "error.code", 10, {"example": {"top_hits": {"size": 1, "sort": NEWEST_FIRST, "_source": ["@timestamp", "error.message", "session"]}}})),
    "playback: experiment arms": lambda v: search_dashboard(v, 24, IS_START, aggs=build_terms(
        "experiments", 10, {"startup": {"extended_stats": {"field": "startup_ms"}}}, include=f"test{v.draw(12):02}-.*")),
    "playback: facets beside hits": lambda v: search_playback(
        build_filter(draw_window(v, 1)), post_filter=draw_platform(v), sort=NEWEST_FIRST, size=20,
        aggs={**build_terms("device.platform", 10), **build_terms("country", 10), **build_terms("content.genres", 10), **build_terms("event", 10)}),
    "playback: stalls on a map": lambda v: search_dashboard(v, 6, IS_STALL, aggs=nest_aggregation(
        "tiles", {"geotile_grid": {"field": "location", "precision": v.draw(5, 8)}}, build_metrics("stall_ms", "avg"))),
    "playback: hourly viewing in a time zone": lambda v: search_dashboard(v, 30, draw_countries(v, 1), aggs=nest_aggregation(
        "hours", {"date_histogram": {"field": "@timestamp", "calendar_interval": "hour", "time_zone": ("Europe/Oslo", "Asia/Kolkata")[v.draw(2)]}},
        {**WATCHED, "total": {"cumulative_sum": {"buckets_path": "watched"}}})),
    "playback: CDN and country pairs": lambda v: search_dashboard(v, 3, IS_STALL, aggs=nest_aggregation(
        "pairs", {"multi_terms": {"terms": [{"field": "cdn.name"}, {"field": "country"}], "size": 25}}, build_metrics("stall_ms", "sum"))),
    "playback: royalty export page": lambda v: search_dashboard(v, 24, build_term("is_live", False), aggs=build_composite(
        500, {"title": {"terms": {"field": "content.id"}}, "country": {"terms": {"field": "country"}}}, WATCHED,
        after={"title": format_title(v.draw(TITLE_COUNT)), "country": "N00"})),
    "playback: shared accounts": lambda v: search_dashboard(v, 6, IS_START, draw_countries(v, 2), aggs=build_terms(
        "viewer", 50, {"platforms": {"terms": {"field": "device.platform"}}}, min_doc_count=2, shard_size=VIEWER_COUNT)),
    "playback: headline figures": lambda v: search_dashboard(v, 24, {"bool": {"must_not": [draw_cdn(v)]}}, aggs={
        **build_distinct("viewer"), **WATCHED, "bitrate": {"weighted_avg": {"value": {"field": "bitrate_kbps"}, "weight": {"field": "watched_ms"}}},
        "speeds": {"range": {"field": "throughput_mbps", "ranges": [{"to": 5}, {"from": 5, "to": 25}, {"from": 25}]}}}),
}
