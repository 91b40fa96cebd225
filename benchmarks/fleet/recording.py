"""Reads what recorder.py wrote on one machine."""

from __future__ import annotations

import json
import lzma
import math
import re
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

BUCKET_LIMIT = re.compile(r'le="([^"]+)"')


@dataclass(frozen=True)
class Sample:
    time: float
    counters: dict[str, float]
    round_trips_ms: list[float]


@dataclass(frozen=True)
class Recording:
    """The samples of one machine within a time window."""

    host: str
    core_count: int
    loop_seconds: float
    samples: list[Sample]

    def compute_rates(self, pattern: str) -> dict[str, float]:
        """Returns the increase per second of each counter whose name starts with a match of `pattern`."""
        first, last = self.samples[0], self.samples[-1]
        is_metric = pattern.startswith("convoy_")
        seconds = last.counters.get("scrape_time", 0) - first.counters.get("scrape_time", 0) if is_metric else last.time - first.time
        expression = re.compile(pattern)
        names = filter(expression.match, last.counters) if seconds else []
        return {name: (last.counters[name] - first.counters.get(name, 0)) / seconds for name in names}

    def compute_rate(self, pattern: str) -> float:
        return sum(self.compute_rates(pattern).values())

    def compute_histogram(self, pattern: str) -> Counter[float]:
        """Returns the cumulative observations per second, by the upper limit of the bucket."""
        histogram: Counter[float] = Counter()
        for name, rate in self.compute_rates(pattern).items():
            histogram[float(BUCKET_LIMIT.findall(name)[0])] += rate
        return histogram

    def find_finish_time(self, counter: str, share: float) -> float:
        """Returns when `counter` had made `share` of its increase."""
        values = [sample.counters.get(counter, 0) for sample in self.samples]
        threshold = values[0] + share * (values[-1] - values[0])
        return next(sample.time for sample, value in zip(self.samples, values) if value >= threshold)


def read_recording(path: Path, start_time: float, end_time: float) -> Recording:
    """If the recorder was restarted within the window, only the samples after its last restart count, since its counters begin again."""
    with lzma.open(path, "rt") as lines:
        header, *records = (json.loads(line) for line in lines if line.endswith("\n"))
    counters: dict[str, float] = {}
    samples: list[Sample] = []
    for record in records:
        if "host" in record:
            if record["t"] > end_time:
                break
            counters, samples = {}, []
            continue
        counters |= record["counters"]
        if start_time <= record["t"] <= end_time:
            samples.append(Sample(record["t"], dict(counters), record["round_trips_ms"]))
    return Recording(header["host"], header["cores"], header["loop_seconds"], samples)


def compute_percentile(values: list[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else math.nan


def interpolate_percentile(histogram: Counter[float], percent: float) -> float:
    """Interpolates linearly within a bucket, as Prometheus does."""
    rank = histogram[math.inf] * percent / 100
    lower_limit = lower_count = 0.0
    for limit, count in sorted(histogram.items()):
        if count >= rank > 0:
            return lower_limit if math.isinf(limit) else lower_limit + (limit - lower_limit) * (rank - lower_count) / (count - lower_count)
        lower_limit, lower_count = limit, count
    return math.nan
