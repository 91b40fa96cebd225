"""Searches of security events."""
from __future__ import annotations

from collections.abc import Callable

from builders import (COUNT_ONLY, NEWEST_FIRST, Literals, Search, build_composite, build_distinct, build_exists, build_filter, build_metrics,
                      build_quantiles, build_search, build_term, build_terms, build_timeline, nest_aggregation)
from client import Json
from data_sets import HOUR_MS, USER_COUNT, format_address, format_user


def search_events(query: Json = None, **body: Json) -> Search:
    return build_search("security", query, **body)


def build_negation(*clauses: Json) -> Json:
    return {"bool": {"must_not": list(clauses)}}


def build_query_string(text: str, **options: Json) -> Json:
    return {"query_string": {"query": text, **options}}


def draw_host(literals: Literals) -> Json:
    return build_term("host", f"srv-{literals.draw(200):04}.zone{literals.draw(3)}")


FAILED = build_term("outcome", "failure")
DENIED = build_term("action", "deny")
BYTE_SUM = build_metrics("bytes", "sum")

SECURITY_SHAPES: dict[str, Callable[[Literals], Search]] = {
    "security: 500 indicators": lambda v: search_events(
        build_filter({"terms": {"source.ip": [format_address(v.draw(400_000)) for _ in range(500)]}}), sort=NEWEST_FIRST, size=100),
    "security: outside five networks": lambda v: search_events(
        build_filter(v.two_days, DENIED, build_negation({"terms": {"source.ip": [f"{v.draw(1, 200)}.0.0.0/8" for _ in range(5)]}})), **COUNT_ONLY),
    "security: unusual ports": lambda v: search_events(
        build_filter(v.two_days, build_exists("target.port"), build_negation({"terms": {"target.port": [22, 53, 80, 443, 445, 3389, 8080]}})),
        sort=NEWEST_FIRST, size=200),
    "security: 100 ports, count": lambda v: search_events({"terms": {"source.port": [v.draw(1024, 65_000) for _ in range(100)]}}, **COUNT_ONLY),
    "security: rule in a query string": lambda v: search_events(build_filter(v.two_days, build_query_string(
        f"action:(exec OR escalate) AND command:({v.draw_word(5, 50)} OR {v.draw_word(5, 50)[:3]}*) AND NOT outcome:success AND risk:>{v.draw(20)}")),
        sort=NEWEST_FIRST),
    "security: word in all fields": lambda v: search_events(build_filter(build_query_string(v.draw_word(100, 3000))), sort=NEWEST_FIRST, size=500),
    "security: simple query": lambda v: search_events({"simple_query_string": {
        "query": f'"{v.draw_word(0, 5)} {v.draw_word(5, 20)}" | {v.draw_word(200, 900)}', "fields": ["command"]}}),
    "security: twelve words": lambda v: search_events({"match": {"command": {
        "query": " ".join(v.draw_word(4 * rank, 4 * rank + 4) for rank in range(12)), "minimum_should_match": 3}}}),
    "security: excluded phrase": lambda v: search_events(build_filter(
        build_term("action", "exec"), build_negation({"match_phrase": {"command": f"{v.draw_word(0, 3)} {v.draw_word(3, 9)}"}})), **COUNT_ONLY),
    "security: part of a URL": lambda v: search_events(
        build_filter(v.two_days, {"wildcard": {"url": f"https://*.example/{v.draw_word(0, 100)}/*"}}), sort=NEWEST_FIRST),
    "security: user in any case": lambda v: search_events(
        {"term": {"user": {"value": format_user(v.draw(USER_COUNT)).upper(), "case_insensitive": True}}}, sort=NEWEST_FIRST),
    "security: range of users": lambda v: search_events({"range": {"user": {"gte": v.draw_word(0, 999)[:2], "lt": "x"}}}, sort=[{"risk": "desc"}, *NEWEST_FIRST]),
    "security: largest transfers": lambda v: search_events(v.two_days, sort=[{"bytes": "desc"}, *NEWEST_FIRST], size=50),
    "security: alerts by severity": lambda v: search_events(
        build_filter(v.two_days, build_exists("rules")), sort=[{"severity": "desc"}, {"risk": "desc"}, *NEWEST_FIRST], size=100),
    "security: next page by address": lambda v: search_events(
        FAILED, sort=[{"source.ip": "asc"}, {"@timestamp": "asc"}], search_after=[format_address(v.draw(9999)), v.start], size=200),
    "security: export in time order": lambda v: search_events(
        sort=[{"@timestamp": "asc"}], search_after=[v.start], size=1000, track_total_hits=False, _source=["@timestamp", "host", "source.*"]),
    "security: latest of each host": lambda v: search_events(v.two_days, sort=NEWEST_FIRST, collapse={"field": "host"}, size=300),
    "security: discover": lambda v: search_events(
        build_filter(v.two_days, build_term("labels.team", f"team-{v.draw(25)}")), sort=NEWEST_FIRST, size=500, track_total_hits=True, aggs=build_timeline("30m")),
    "security: brute force": lambda v: search_events(build_filter(v.two_days, FAILED, build_term("action", "login")), aggs=build_terms(
        "source.ip", 20, build_distinct("user"), min_doc_count=3, shard_size=500)),
    "security: port scans": lambda v: search_events(
        build_filter(v.two_hours, DENIED), aggs=build_terms("source.ip", 1, build_distinct("target.port"), order={"distinct": "desc"})),
    "security: top talkers": lambda v: search_events(v.two_days, aggs=build_terms("source.ip", 10, {**BYTE_SUM, **build_terms("target.ip", 3)})),
    "security: flows": lambda v: search_events(build_filter(v.two_days, DENIED), aggs={"flows": {"multi_terms": {
        "terms": [{"field": "source.ip"}, {"field": "target.ip"}, {"field": "target.port"}], "size": 10}}}),
    "security: rarest URLs": lambda v: search_events(
        v.two_days, aggs=build_terms("url", 20, order=[{"_count": "asc"}, {"_key": "asc"}])),
    "security: ports > bytes": lambda v: search_events(v.two_days, aggs=build_terms("target.port", 7, build_metrics("bytes", "stats"))),
    "security: first and last seen": lambda v: search_events(v.two_days, aggs=build_terms("user", 1000, build_metrics("@timestamp", "min", "max"))),
    "security: rules > last alert": lambda v: search_events(v.two_days, aggs=build_terms("rules", 25, {"last": {"top_hits": {"size": 1, "sort": NEWEST_FIRST}}})),
    "security: heat map": lambda v: search_events(
        build_filter(v.two_days, build_term("outcome", "success")), aggs=build_timeline("1h", {"risks": {"histogram": {"field": "risk", "interval": 10}}})),
    "security: team > timeline > quantiles": lambda v: search_events(
        v.two_days, aggs=build_terms("labels.team", 5, build_timeline("6h", build_quantiles("source.port")))),
    "security: rate of a host": lambda v: search_events(build_filter(v.two_days, draw_host(v)), aggs=build_timeline("10m", BYTE_SUM)),
    "security: overview": lambda v: search_events(v.two_days, aggs={
        **build_terms("action", 10), **build_terms("outcome", 2), **build_terms("severity", 10), **build_distinct("host"), **BYTE_SUM,
        **build_metrics("risk", "max"), **build_metrics("user", "value_count")}),
    "security: extremes of all": lambda v: search_events(aggs={**build_metrics("@timestamp", "min", "max"), **build_terms("labels.tier", v.size)}),
    "security: periods > failures": lambda v: search_events(aggs=nest_aggregation(
        "periods", {"date_range": {"field": "@timestamp", "ranges": [{"from": v.start, "to": v.start + hours * HOUR_MS} for hours in (1, 6, 24)]}},
        {"failures": {"filter": FAILED}})),
    "security: page of users and actions": lambda v: search_events(v.two_days, aggs=build_composite(
        500, {"action": {"terms": {"field": "action", "order": "desc"}}, "user": {"terms": {"field": "user", "missing_bucket": True}}},
        after={"action": "login", "user": format_user(v.draw(USER_COUNT))})),
}
