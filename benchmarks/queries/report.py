"""Prints the comparison. A ratio above 1 means that Convoy is faster."""
from __future__ import annotations

import math
import statistics

from loading import OPENSEARCH_STATES
from measurement import Scenario
from results import Results


def get_median(values: list[float]) -> float:
    return statistics.median(values) if values else math.nan


def list_peer_scenarios(scenario: Scenario) -> list[Scenario]:
    """OpenSearch gets the faster of its layouts against sealed data. One segment is not always faster, because it has no slices."""
    return [Scenario(state, scenario.caches) for state in (["unsealed"] if scenario.state == "unsealed" else OPENSEARCH_STATES)]


def get_peer_latency(opensearch: Results, shape: str, scenario: Scenario) -> float:
    return min(get_median(opensearch.get_latencies(shape, peer)) for peer in list_peer_scenarios(scenario))


def print_latencies(convoy: Results, opensearch: Results, shapes: list[str], scenarios: list[Scenario]) -> None:
    print(f"\n{'Median ms, caches ' + scenarios[0].caches:36}" + "".join(f"{state:>10}{'OpenSearch':>11}{'ratio':>7}" for state, _ in scenarios))
    pairs = {(shape, scenario): (get_median(convoy.get_latencies(shape, scenario)), get_peer_latency(opensearch, shape, scenario))
             for shape in shapes for scenario in scenarios}
    for shape in shapes:
        cells = [pairs[shape, scenario] for scenario in scenarios]
        print(f"{shape:36}" + "".join(f"{own_ms:10.2f}{peer_ms:11.2f}{peer_ms / own_ms:7.2f}" for own_ms, peer_ms in cells))
    for scenario in scenarios:
        cells = {shape: pairs[shape, scenario] for shape in shapes if not math.isnan(pairs[shape, scenario][1])}
        if not cells:
            continue
        mean = statistics.geometric_mean(peer_ms / own_ms for own_ms, peer_ms in cells.values())
        runs = zip(*([peer_ms / own_ms for own_ms in convoy.get_latencies(shape, scenario)] for shape, (_, peer_ms) in cells.items()))
        slower = [shape for shape, (own_ms, peer_ms) in cells.items() if own_ms > max(1.2 * peer_ms, peer_ms + 2)]
        print(f"{scenario.state}: geometric mean {mean:.2f} (runs: {', '.join(f'{statistics.geometric_mean(run):.2f}' for run in runs)}); "
              f"{len(slower)} of {len(cells)} shapes are over 1.2 times and 2 ms slower{': ' if slower else ''}{'; '.join(slower)}")


def print_rates(convoy: Results, opensearch: Results, shapes: list[str], scenarios: list[Scenario], client_count: int) -> None:
    print(f"\nSearches per second with {client_count} clients")
    for scenario in scenarios:
        rates = convoy.get_rates(shapes, scenario, client_count)
        peer_rate = max(get_median(opensearch.get_rates(shapes, peer, client_count)) for peer in list_peer_scenarios(scenario))
        print(f"{scenario.state}, caches {scenario.caches}: {get_median(rates):.0f} (runs: {', '.join(f'{rate:.0f}' for rate in rates)}), "
              f"OpenSearch {peer_rate:.0f}, ratio {get_median(rates) / peer_rate:.2f}")
