"""The table of what each job costs, by which the scheduler orders and admits jobs."""
import dataclasses
import pathlib
import statistics

COSTS_PATH = pathlib.Path(__file__).with_name("costs.tsv")
HEADER = "# job\tseconds\tCPU seconds\tMiB. Written by bin/test --update-costs.\n"
# Even a job that mostly waits needs CPU at once when its timers fire.
MIN_CORE_COUNT = 0.5


@dataclasses.dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    memory_mib: float

    @property
    def core_count(self) -> float:
        return max(MIN_CORE_COUNT, self.cpu_seconds / max(1.0, self.seconds))


DEFAULT_COST = Cost(120, 120, 2000)


def estimate_cost(name: str, costs: dict[str, Cost]) -> Cost:
    """A new job gets the mean load of the closest names, and their longest duration, so that it does not become the run's tail."""
    if name in costs:
        return costs[name]
    for prefix in (name[:index + 1] for index in reversed(range(len(name))) if name[index] in ".#"):
        relatives = [cost for other_name, cost in costs.items() if other_name.startswith(prefix)]
        if relatives:
            seconds = max(1.0, *(cost.seconds for cost in relatives))
            return Cost(seconds, seconds * statistics.fmean(cost.core_count for cost in relatives),
                        statistics.fmean(cost.memory_mib for cost in relatives))
    return DEFAULT_COST


def read_costs(path: pathlib.Path = COSTS_PATH) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines() if line and not line.startswith("#"))
    return {name: Cost(*map(float, values)) for name, *values in rows}


def write_costs(costs: dict[str, Cost], path: pathlib.Path = COSTS_PATH) -> None:
    path.write_text(HEADER + "".join(f"{name}\t{cost.seconds:.0f}\t{cost.cpu_seconds:.0f}\t{cost.memory_mib:.0f}\n"
                                     for name, cost in sorted(costs.items())))
