"""The units that the runner discovers, selects and schedules."""
import abc
import dataclasses
import enum
import fnmatch
import pathlib
import subprocess
from typing import Optional, Sequence, Union

QUICK_SUBSET_PATH = pathlib.Path(__file__).with_name("quick-subset.txt")


class Status(enum.Enum):
    PASSED = "passed"
    FAILED = "failed"
    SKIPPED = "skipped"


@dataclasses.dataclass(frozen=True)
class Result:
    """`setup_errors` has the verdicts of the attempts that ended in a setup error."""
    name: str
    status: Status
    message: str = ""
    setup_errors: tuple[str, ...] = ()


@dataclasses.dataclass(frozen=True)
class JobContext:
    """`environment` marks the job's processes. Only a job with `needs_ports` may use `base_port`.

    Linux can divide the CPU by session. Without `has_own_session`, all jobs together would get the share of one node.
    """
    environment: dict[str, str]
    log_path: pathlib.Path
    timeout_seconds: float
    base_port: int
    has_own_session: bool

    def run_process(self, command: Sequence[Union[str, pathlib.Path]], directory: pathlib.Path,
                    extra_environment: Optional[dict[str, str]] = None, timeout_seconds: Optional[float] = None) -> tuple[int, str]:
        """Appends the output to the log. Returns the exit status and that output."""
        timeout_seconds = timeout_seconds or self.timeout_seconds
        with open(self.log_path, "a+b") as log_file:
            start_offset = log_file.tell()
            with subprocess.Popen(command, cwd=directory, env={**self.environment, **(extra_environment or {})},
                                  stdin=subprocess.DEVNULL, stdout=log_file, stderr=subprocess.STDOUT,
                                  start_new_session=self.has_own_session) as process:
                try:
                    process.wait(timeout_seconds)
                except subprocess.TimeoutExpired:
                    log_file.write(f"\nThe runner ended the process after a timeout of {timeout_seconds:.0f} s.\n".encode())
                    stop_process(process)
            log_file.seek(start_offset)
            return process.returncode, log_file.read().decode(errors="replace")


def stop_process(process: subprocess.Popen) -> None:
    process.terminate()
    try:
        process.wait(60)
    except subprocess.TimeoutExpired:
        process.kill()


class Job(abc.ABC):
    """A background job only computes, so a lack of CPU cannot fail it. It runs at a low priority, in the slack of the others."""
    name: str
    is_background = False
    needs_ports = False

    @abc.abstractmethod
    def run(self, context: JobContext) -> list[Result]:
        """Returns one result for each test."""


def read_quick_subset() -> list[str]:
    return [line for line in QUICK_SUBSET_PATH.read_text().splitlines() if line and not line.startswith("#")]


class Selection:
    """Shell patterns, each of which matches consecutive components of a test's name. `^` anchors at the first, and `!` excludes."""

    def __init__(self, patterns: Sequence[str]) -> None:
        self.included = [pattern for pattern in patterns if not pattern.startswith("!")] or ["*"]
        self.excluded = [pattern[1:] for pattern in patterns if pattern.startswith("!")]
        self.unused_patterns = {*self.included, *self.excluded}
        self.offered_names: list[str] = []

    def includes(self, name: str) -> bool:
        self.offered_names.append(name)
        matches = {pattern for pattern in (*self.included, *self.excluded)
                   if fnmatch.fnmatchcase(f".{name}.".replace("#", "."), f"*.{pattern}.*".replace("*.^", ".").replace("#", "."))}
        self.unused_patterns -= matches
        return bool(matches) and matches.isdisjoint(self.excluded)
