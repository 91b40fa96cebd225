"""One system's measurements, which can be kept in a file between runs."""
from __future__ import annotations

import hashlib
import json
from pathlib import Path

from client import Json
from measurement import Scenario
from shapes import draw_search


def build_key(shapes: list[str], *qualifiers: object) -> str:
    """Includes a hash of the requests, so that a changed shape is measured again."""
    digest = hashlib.sha256(json.dumps([draw_search(shape, 0) for shape in shapes]).encode()).hexdigest()[:12]
    return "|".join(map(str, [shapes[0] if len(shapes) == 1 else len(shapes), digest, *qualifiers]))


class Results:
    """Each list of latencies or rates has one value per run. The getters return the stored lists, for appending."""

    def __init__(self, path: Path | None = None) -> None:
        self.entries: dict[str, list[Json]] = json.loads(path.read_text()) if path and path.exists() else {}

    def get_answers(self, shape: str) -> list[Json]:
        return self.entries.setdefault(build_key([shape], "answers"), [])

    def get_latencies(self, shape: str, scenario: Scenario) -> list[float]:
        return self.entries.setdefault(build_key([shape], "latency", *scenario), [])

    def get_rates(self, shapes: list[str], scenario: Scenario, client_count: int) -> list[float]:
        return self.entries.setdefault(build_key(shapes, "rate", *scenario, client_count), [])

    def save(self, path: Path) -> None:
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(self.entries))
        temporary_path.replace(path)
