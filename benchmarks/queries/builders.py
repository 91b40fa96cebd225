"""The random literals of a request, and builders of its parts."""
from __future__ import annotations

import random
from typing import NamedTuple

from client import Json
from data_sets import CITIES, DAY_MS, HOUR_MS, LIVE_END_MS, LOG_END_MS, SERVICES, START_MS, STREAM_COUNT, VOCABULARY

NEWEST_FIRST = [{"@timestamp": "desc"}]
COUNT_ONLY = {"size": 0, "track_total_hits": True}


class Search(NamedTuple):
    # A stream name or pattern, without the prefix of the state.
    target: str
    body: Json


class Literals:
    """The random values of one request."""

    def __init__(self, seed: str, is_checked: bool) -> None:
        self.draw = draw = random.Random(seed).randrange
        self.start = draw(START_MS, LOG_END_MS - 2 * DAY_MS)
        self.two_hours = build_range("@timestamp", self.start, self.start + 2 * HOUR_MS)
        self.two_days = build_range("@timestamp", self.start, self.start + 2 * DAY_MS)
        self.service = {"term": {"service": SERVICES[draw(2, 6)]}}
        self.host = {"term": {"host": f"node-{draw(1500):04}"}}
        self.words = {"query_string": {"query": f"message:({self.draw_word(8, 24)} {self.draw_word(24, 80)} {self.draw_word(80, 400)})"}}
        self.size = draw(1000, 5000)
        self.about_an_hour = f"{draw(3000, 4200)}s"
        # A dashboard's window starts inside the oldest generation and covers the other 23.
        day_start = START_MS + draw(HOUR_MS)
        self.day = build_range("@timestamp", day_start, day_start + DAY_MS)
        self.stream = draw(STREAM_COUNT)
        self.one_stream = f"fleet-{self.stream:02}"
        self.city = CITIES[draw(len(CITIES))]
        # A checked request leaves out the events that are written meanwhile, whose number differs between the systems.
        self.until_now = build_range("@timestamp", day_start, LIVE_END_MS if is_checked else LOG_END_MS)

    def draw_word(self, first_rank: int, end_rank: int) -> str:
        return VOCABULARY[self.draw(first_rank, end_rank)]


def build_search(target: str, query: Json = None, **body: Json) -> Search:
    return Search(target, {"query": query or {"match_all": {}}, **({"size": 0} if "aggs" in body else {}), **body})


def build_range(field: str, start: float, end: float) -> Json:
    return {"range": {field: {"gte": start, "lt": end}}}


def build_filter(*clauses: Json) -> Json:
    return {"bool": {"filter": list(clauses)}}


def build_term(field: str, value: Json) -> Json:
    return {"term": {field: value}}


def build_exists(field: str) -> Json:
    return {"exists": {"field": field}}


def nest_aggregation(name: str, aggregation: Json, children: Json = None) -> Json:
    return {name: {**aggregation, **({"aggs": children} if children else {})}}


def build_terms(field: str, size: int, children: Json = None, **options: Json) -> Json:
    return nest_aggregation(field, {"terms": {"field": field, "size": size, **options}}, children)


def build_timeline(interval: str, children: Json = None) -> Json:
    return nest_aggregation("timeline", {"date_histogram": {"field": "@timestamp", "fixed_interval": interval}}, children)


def build_metrics(field: str, *types: str) -> Json:
    return {metric: {metric: {"field": field}} for metric in types}


def build_distinct(field: str, **options: Json) -> Json:
    return {"distinct": {"cardinality": {"field": field, **options}}}


def build_quantiles(field: str) -> Json:
    return {"quantiles": {"percentiles": {"field": field, "percents": [90, 95]}}}


def build_composite(size: int, sources: Json, children: Json = None, **options: Json) -> Json:
    return nest_aggregation("page", {"composite": {"size": size, "sources": [{name: source} for name, source in sources.items()], **options}}, children)
