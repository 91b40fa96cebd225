"""Prints the progress and the summary of a run."""
import collections
import time

from .jobs import Result, Status
from .scheduler import Completion

LOG_TAIL_LINE_COUNT = 40
MAX_LINE_LENGTH = 400


def format_result(result: Result) -> str:
    return f"{result.status.value.upper()} {result.name}: {result.message[:2000 if result.status is Status.FAILED else 160]}"


def format_counts(results: list[Result]) -> str:
    counts = collections.Counter(result.status for result in results)
    return ", ".join(f"{counts[status]} {status.value}" for status in Status)


def format_setup_errors(completions: list[Completion]) -> list[str]:
    """Returns the summary's lines about each script that had a setup error, whatever its final status."""
    lines = []
    for completion in sorted(completions, key=lambda completion: completion.job.name):
        for result in completion.results:
            if result.setup_errors:
                lines.append(f"RETRIED {result.name}: {result.status.value} after these setup errors; see {completion.log_path}")
                lines += [f"    {error[:MAX_LINE_LENGTH]}" for error in result.setup_errors]
    return lines


def has_failed(completion: Completion) -> bool:
    return any(result.status is Status.FAILED for result in completion.results)


class Report:
    def __init__(self) -> None:
        self.start_time = time.monotonic()
        self.completions: list[Completion] = []

    def format_elapsed_time(self) -> str:
        return "%d:%02d" % divmod(time.monotonic() - self.start_time, 60)

    def add_completion(self, completion: Completion, job_count: int) -> None:
        self.completions.append(completion)
        results = completion.results
        summary = f"{results[0].status.value} {results[0].message[:160]}" if len(results) == 1 else format_counts(results)
        print(f"[{self.format_elapsed_time()} {len(self.completions)}/{job_count}] {'FAILED ' if has_failed(completion) else ''}"
              f"{completion.job.name} ({completion.cost.seconds:.0f} s): {summary.strip()}", flush=True)

    def print_summary(self) -> None:
        for completion in filter(has_failed, self.completions):
            print(f"\n===== {completion.job.name}: the end of {completion.log_path}")
            for line in completion.log_path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]:
                print(line[:MAX_LINE_LENGTH])
        print()
        results = [result for completion in self.completions for result in completion.results]
        for status in (Status.SKIPPED, Status.FAILED):
            for result in sorted((result for result in results if result.status is status), key=lambda result: result.name):
                print(format_result(result))
        for line in format_setup_errors(self.completions):
            print(line)
        print(f"{len(self.completions)} jobs took {self.format_elapsed_time()}, with the build, and "
              f"{sum(completion.cost.cpu_seconds for completion in self.completions):.0f} CPU seconds.")
        print(format_counts(results), flush=True)
