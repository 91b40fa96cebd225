"""The table of what each job costs, by which the scheduler orders and admits jobs."""
import dataclasses
import pathlib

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


# Longer than most jobs, so that a new one starts early and cannot become the tail of the run.
DEFAULT_COST = Cost(120, 120, 2000)


def read_costs(path: pathlib.Path = COSTS_PATH) -> dict[str, Cost]:
    rows = (line.split("\t") for line in path.read_text().splitlines() if line and not line.startswith("#"))
    return {name: Cost(*map(float, values)) for name, *values in rows}


def write_costs(costs: dict[str, Cost], path: pathlib.Path = COSTS_PATH) -> None:
    path.write_text(HEADER + "".join(f"{name}\t{cost.seconds:.0f}\t{cost.cpu_seconds:.0f}\t{cost.memory_mib:.0f}\n"
                                     for name, cost in sorted(costs.items())))
