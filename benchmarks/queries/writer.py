"""Writes to a stream while it is searched."""
from __future__ import annotations

import contextlib
import itertools
import multiprocessing
import random
from collections.abc import Iterator
from multiprocessing.synchronize import Event

from client import call_api
from data_sets import LIVE_BULK_COUNT, LOG_BULK_COUNT, generate_logs

BULK_SIZE, INTERVAL_SECONDS = 100, 0.05


def write_events(port: int, target: str, has_started: Event, must_stop: Event) -> None:
    """Sends about 2,000 events a second, all newer than the loaded ones."""
    while True:
        documents = generate_logs(0, 0, random.SystemRandom().randrange(LIVE_BULK_COUNT, LOG_BULK_COUNT))
        while bulk := list(itertools.islice(documents, BULK_SIZE)):
            call_api(port, "POST", f"/{target}/_bulk", "".join(f'{{"create":{{}}}}\n{document}\n' for document in bulk).encode())
            has_started.set()
            if must_stop.wait(INTERVAL_SECONDS):
                return


@contextlib.contextmanager
def write_continuously(port: int, target: str) -> Iterator[None]:
    context = multiprocessing.get_context("fork")
    has_started, must_stop = context.Event(), context.Event()
    process = context.Process(target=write_events, args=(port, target, has_started, must_stop))
    process.start()
    try:
        has_started.wait(60)
        yield
    finally:
        must_stop.set()
        process.join()
    if process.exitcode != 0:
        raise RuntimeError(f"the writer of {target} exited with status {process.exitcode}")
