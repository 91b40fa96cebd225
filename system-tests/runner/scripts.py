"""The reproduction scripts. That of an open bug is expected to fail, and that of a fixed bug to pass."""
import collections
import dataclasses
import enum
import pathlib
import re
import shutil
import sys

from .build import RELEASE_COMMITS, build_release
from .installation import Installation
from .jobs import Job, JobContext, Result, Selection, Status
from .paths import CASES_DIRECTORY, ROOT_DIRECTORY

MAX_ATTEMPT_COUNT = 3
TIMEOUT_SECONDS = 1200
RACY_MARKER = "This case depends on timing."
# These scripts depend on the speed or the memory use of fully compiled code.
PLAIN_JVM_DIRECTORIES = ("memory", "overload", "stalls")
HISTORY_ARGUMENTS = {
    "check_answers": "{record_directory} --regions 3 --nodes 1 --seconds 0 --seed 1 --faults failover",
    "check_generations": "--regions 3 --nodes 1 --seconds 0 --seed 1 --faults failover",
    "check_mapping_conflicts": "",
    "check_snapshots": "--regions 1 --nodes 3 --seconds 25 --seed 1",
    "check_split_catalog": "--names 30 --rounds 1 --seed 1",
    "check_split_retention": "--names 30 --rounds 1 --seed 1",
    "check_power_loss": "--nodes 1 --seconds 40 --seed 1",
    "check_linearizability": "{record} --regions 3 --nodes 1 --threads 6 --seconds 0 --seed 1 --faults failover --plant",
}


class Outcome(enum.Enum):
    CORRECT = (0, "OK")
    VIOLATION = (1, "VIOLATION")
    SETUP_ERROR = (2, "SETUP ERROR")
    SKIPPED = (3, "SKIPPED")


@dataclasses.dataclass(frozen=True)
class Bug:
    id: str
    status: str
    journal_file: pathlib.Path
    scripts: list[pathlib.Path]


def list_bugs() -> list[Bug]:
    bugs = []
    for path in sorted((ROOT_DIRECTORY / "journal/bugs").glob("*.md")):
        header = re.match(r"# ([a-z]+-\d+)\b.*\n+Status: (open|suspected|fixed|dismissed)\b", path.read_text())
        if header is None:
            sys.exit(f"{path} must begin with a title '# ID: ...' and a line 'Status: open|suspected|fixed|dismissed'")
        bugs.append(Bug(header[1], header[2], path, sorted(CASES_DIRECTORY.glob(f"*/{header[1].replace('-', '_')}_*.py"))))
    return bugs


def list_inconsistencies(bugs: list[Bug]) -> list[str]:
    """Compares the journal with the scripts and with the known issues of the README."""
    readme = (ROOT_DIRECTORY / "README.md").read_text()
    # Bugs with one id would share their scripts, and each would run them under the same job name.
    problems = [f"{bug_id} is the id of {count} journal files" for bug_id, count in collections.Counter(bug.id for bug in bugs).items() if count > 1]
    for bug in bugs:
        is_listed = f"journal/bugs/{bug.journal_file.name}" in readme
        if is_listed != (bug.status in ("open", "suspected")):
            problems.append(f"{bug.id} is {bug.status}, but README.md {'lists' if is_listed else 'does not list'} it")
        if bug.status == "open" and not bug.scripts:
            problems.append(f"{bug.id} is open, but has no script")
    scripts = {path for path in CASES_DIRECTORY.glob("*/*.py") if re.match(r"[a-z]+_\d+_", path.name)}
    orphans = scripts.difference(*(bug.scripts for bug in bugs))
    return problems + [f"{path.name} has no journal file" for path in sorted(orphans)]


def parse_verdict(exit_status: int, output: str) -> tuple[Outcome, str]:
    """An exit status counts only with its verdict line, because an uncaught exception also gives status 1."""
    for outcome in Outcome:
        expected_status, prefix = outcome.value
        verdicts = [line for line in output.splitlines() if line.startswith(prefix + ":")]
        if exit_status == expected_status and verdicts:
            return outcome, verdicts[-1]
    return Outcome.SETUP_ERROR, f"exit status {exit_status} without a verdict"


def create_environment(launcher: pathlib.Path, context: JobContext) -> dict[str, str]:
    return {"CONVOY": str(launcher), "BASE_PORT": str(context.base_port), "PYTHONPATH": str(CASES_DIRECTORY / "lib"), "PYTHONDONTWRITEBYTECODE": "1"}


class ScriptJob(Job):
    needs_ports = True

    def __init__(self, bug: Bug, script: pathlib.Path, installation: Installation) -> None:
        self.name = f"cases.{script.parent.name}.{bug.id}.{script.stem[len(bug.id) + 1:]}"
        self.is_open, self.script, self.installation = bug.status == "open", script, installation

    def run(self, context: JobContext) -> list[Result]:
        setup_errors: list[str] = []
        status, message = self.check_script(context, setup_errors)
        return [Result(self.name, status, message, tuple(setup_errors))]

    def check_script(self, context: JobContext, setup_errors: list[str]) -> tuple[Status, str]:
        """A violation is final, so no repetition can hide one. A setup error may be a hang, so each is added to `setup_errors`."""
        source = self.script.read_text()
        launcher = self.installation.launcher if self.script.parent.name in PLAIN_JVM_DIRECTORIES else self.installation.fast_launcher
        environment = create_environment(launcher, context)
        for variable, commit in RELEASE_COMMITS.items():
            release_directory = build_release(commit)
            if release_directory:
                environment[variable] = str(release_directory / "bin/convoy")
            elif variable in source:
                return Status.SKIPPED, f"the Git history lacks commit {commit}"
        for attempt in range(1, MAX_ATTEMPT_COUNT + 1):
            outcome, verdict = parse_verdict(*context.run_process([sys.executable, self.script], ROOT_DIRECTORY, environment, TIMEOUT_SECONDS))
            if outcome is Outcome.SETUP_ERROR:
                setup_errors.append(verdict)
            if attempt > 1:
                verdict = f"(attempt {attempt}) {verdict}"
            if outcome is Outcome.SKIPPED:
                return Status.SKIPPED, verdict
            if outcome is Outcome.VIOLATION:
                return (Status.SKIPPED, f"expected failure: {verdict}") if self.is_open else (Status.FAILED, verdict)
            if outcome is Outcome.CORRECT and not self.is_open:
                return Status.PASSED, verdict
            if outcome is Outcome.CORRECT and RACY_MARKER in source:
                return Status.SKIPPED, f"race not hit: {verdict}"
        return Status.FAILED, ("the journal lists this bug as open, but it does not show; " if outcome is Outcome.CORRECT else "") + verdict


class HistoryJob(Job):
    """A short run of a program in system-tests/history. It is never repeated."""
    needs_ports = True

    def __init__(self, program: str, installation: Installation) -> None:
        self.name, self.program, self.installation = f"history.{program}", program, installation

    def run(self, context: JobContext) -> list[Result]:
        record_directory = context.log_path.with_suffix(".record")
        shutil.rmtree(record_directory, ignore_errors=True)
        arguments = [argument.format(record=context.log_path.with_suffix(".jsonl"), record_directory=record_directory)
                     for argument in HISTORY_ARGUMENTS[self.program].split()]
        command = [sys.executable, ROOT_DIRECTORY / f"system-tests/history/{self.program}.py", *arguments]
        environment = create_environment(self.installation.fast_launcher, context)
        outcome, verdict = parse_verdict(*context.run_process(command, ROOT_DIRECTORY, environment, TIMEOUT_SECONDS))
        return [Result(self.name, {Outcome.CORRECT: Status.PASSED, Outcome.SKIPPED: Status.SKIPPED}.get(outcome, Status.FAILED), verdict)]


def list_script_jobs(selection: Selection, installation: Installation) -> list[Job]:
    jobs = [*(ScriptJob(bug, script, installation) for bug in list_bugs() for script in bug.scripts),
            *(HistoryJob(program, installation) for program in HISTORY_ARGUMENTS)]
    return [job for job in jobs if selection.includes(job.name)]
