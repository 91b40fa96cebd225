"""An HTTP client for the REST API that both systems share."""
from __future__ import annotations

import contextlib
import http.client
import json
import time
from collections.abc import Callable
from typing import Any, NamedTuple

Json = Any


class Response(NamedTuple):
    status: int
    content: bytes
    milliseconds: float

    def parse_json(self) -> Json:
        return json.loads(self.content or "{}")


def open_connection(port: int) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=1800)
    connection.connect()
    return connection


def send_request(connection: http.client.HTTPConnection, method: str, path: str, body: Json = None) -> Response:
    """Times the request from its first byte to the response's last, without encoding and parsing JSON."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    headers = {"Content-Type": "application/x-ndjson" if "_bulk" in path else "application/json"}
    start = time.perf_counter()
    connection.request(method, path, data, headers)
    response = connection.getresponse()
    content = response.read()
    return Response(response.status, content, (time.perf_counter() - start) * 1000)


def call_api(port: int, method: str, path: str, body: Json = None) -> Json:
    """Returns the parsed response. Retries status 429 for up to a minute, and raises on any other error status."""
    deadline = time.monotonic() + 60
    with contextlib.closing(open_connection(port)) as connection:
        while (response := send_request(connection, method, path, body)).status == 429 and time.monotonic() < deadline:
            time.sleep(0.1)
    if response.status >= 300:
        raise RuntimeError(f"port {port}: {method} {path} returned status {response.status}: {response.content[:300]!r}")
    return response.parse_json()


def wait_until(predicate: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.5)
