"""Measures the latency and the throughput of one node."""
from __future__ import annotations

import contextlib
import http.client
import itertools
import multiprocessing
import random
import statistics
import time
from typing import NamedTuple

from client import Json, Response, open_connection, send_request
from shapes import CHECKED_REQUEST_COUNT, draw_search, get_data_set_name
from writer import write_continuously

MIN_REQUEST_COUNT, MAX_REQUEST_COUNT = 5, 2000


class Scenario(NamedTuple):
    state: str
    # "on" leaves the system's default; "off" sends request_cache=false.
    caches: str


def send_search(connection: http.client.HTTPConnection, scenario: Scenario, shape: str, request_index: int) -> Response:
    search = draw_search(shape, request_index)
    parameters = "?request_cache=false" if scenario.caches == "off" else ""
    response = send_request(connection, "POST", f"/{scenario.state}-{search.target}/_search{parameters}", search.body)
    if response.status != 200:
        raise RuntimeError(f"{shape}, request {request_index}, {scenario} returned status {response.status}: {response.content[:400]!r}")
    return response


def draw_first_request_index() -> int:
    """Every measurement gets new requests, so that a result cache is not filled by the warm-up or by an earlier run."""
    return random.SystemRandom().randrange(CHECKED_REQUEST_COUNT, 2**48)


def fetch_answers(port: int, scenario: Scenario, shape: str) -> list[Json]:
    with contextlib.closing(open_connection(port)) as connection:
        return [send_search(connection, scenario, shape, index).parse_json() for index in range(CHECKED_REQUEST_COUNT)]


def measure_latency(port: int, scenario: Scenario, shape: str, seconds: float) -> float:
    """Returns the median milliseconds of one client."""
    latencies: list[float] = []
    writer = write_continuously(port, f"{scenario.state}-live") if get_data_set_name(shape) == "live" else contextlib.nullcontext()
    with writer, contextlib.closing(open_connection(port)) as connection:
        first_index, deadline = draw_first_request_index(), time.monotonic() + seconds
        while len(latencies) < MIN_REQUEST_COUNT or (len(latencies) < MAX_REQUEST_COUNT and time.monotonic() < deadline):
            latencies.append(send_search(connection, scenario, shape, first_index + len(latencies)).milliseconds)
    return statistics.median(latencies)


def measure_client_rate(port: int, scenario: Scenario, shapes: list[str], seconds: float) -> float:
    """Sends whole passes over the shapes, so that every system gets the same mix. Returns searches per second."""
    shapes = random.SystemRandom().sample(shapes, len(shapes))
    first_index, start = draw_first_request_index(), time.monotonic()
    with contextlib.closing(open_connection(port)) as connection:
        for pass_count in itertools.count(1):
            for shape in shapes:
                send_search(connection, scenario, shape, first_index + pass_count)
            if time.monotonic() > start + seconds:
                break
    return pass_count * len(shapes) / (time.monotonic() - start)


def measure_throughput(port: int, scenario: Scenario, shapes: list[str], client_count: int, seconds: float) -> float:
    """Returns the searches per second of client_count processes that each wait for a response before the next request."""
    with multiprocessing.get_context("fork").Pool(client_count) as pool:
        return sum(pool.starmap(measure_client_rate, [(port, scenario, shapes, seconds)] * client_count, chunksize=1))
