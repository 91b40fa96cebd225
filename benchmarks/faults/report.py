"""Turns recorded requests into figures and a table."""
import collections
import itertools
from collections.abc import Iterable

from cluster import REGIONS
from http_client import Json, get_time
from load import Load

SLOW_SECONDS = 1.0


def summarize_requests(load: Load, start: float, end: float) -> Json:
    by_kind, summary = collections.defaultdict(list), {}
    for request in load.requests:
        if start - 1 <= request.start < end:
            by_kind[request.kind].append(request)
    last_bad_end = start
    for kind, requests in sorted(by_kind.items()):
        by_second = collections.defaultdict(list)
        stall, next_success = 0, get_time()
        for request in reversed(requests):
            request_end = request.end or get_time()
            by_second[int(request.start)].append(request_end - request.start)
            if request.end and not request.error:
                next_success = min(next_success, request_end)
            stall = max(stall, next_success - request.start)
            if request.error or request_end - request.start > SLOW_SECONDS:
                last_bad_end = max(last_bad_end, request_end)
        latencies = sorted(itertools.chain(*by_second.values()))
        errors = collections.Counter(request.error for request in requests if request.error)
        summary[kind] = {"sent": len(requests), "failed": errors.total(), "stall_s": round(stall, 2),
                         "p50_s": round(latencies[len(latencies) // 2], 3),
                         "p99_s": round(max(sorted(values)[int(len(values) * 0.99)] for values in by_second.values()), 2),
                         "slow": sum(latency > SLOW_SECONDS for latency in latencies)}
        if errors:
            summary[kind]["errors"] = dict(errors.most_common(3))
        if stall > SLOW_SECONDS or errors or summary[kind]["slow"]:
            summary[kind]["max_latency_by_second"] = " ".join(
                f"{max(by_second.get(second, [0])):.1f}" for second in range(int(start), min(int(end), int(start) + 90)))
    return {"normal_after_s": round(last_bad_end - start, 1), **summary}


def format_table(results: Iterable[Json]) -> str:
    lines = ["| Fault | Write stall, s (no ids / ids) | Failed bulks | Failed plain (home/east/west) | Failed fresh | Worst p99 write / plain / fresh, s "
             "| Repaired / normal after, s | Violations |", "|---" * 8 + "|"]
    for result in results:
        def list_values(kinds: Iterable[str], field: str) -> list[float]:
            return [result.get(kind, {}).get(field, 0) for kind in kinds]
        writes, plain, fresh = ("write", "write_ids"), [region + "_plain" for region in REGIONS], [region + "_fresh" for region in REGIONS]
        lines.append("| " + " | ".join([
            result["fault"], " / ".join(f"{value:.1f}" for value in list_values(writes, "stall_s")), str(sum(list_values(writes, "failed"))),
            *("/".join(map(str, list_values(kinds, "failed"))) for kinds in (plain, fresh)),
            " / ".join(f"{max(list_values(kinds, 'p99_s')):.1f}" for kinds in (writes, plain, fresh)),
            f"{result['repaired_after_s']:.0f} / {result['normal_after_s']:.0f}", str(result["violation_count"])]) + " |")
    return "\n".join(lines)
