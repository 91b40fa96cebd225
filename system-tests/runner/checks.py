"""The formatter, the linters, and the runner's own tests."""
import os
import pathlib
import shutil
import sys
import tempfile
from typing import Callable

from .build import MAVEN_COMMAND, MAVEN_ENVIRONMENT
from .jobs import QUICK_SUBSET_PATH, Job, JobContext, Result, Selection, Status, read_quick_subset
from .links import list_dead_links, list_manual_pages
from .paths import ROOT_DIRECTORY, TARGET_DIRECTORY
from .scripts import list_bugs, list_inconsistencies

PYTHON_PATHS = ["benchmarks", "system-tests/cases", "system-tests/history", "system-tests/runner", "bin/test", "bin/test-cases"]


class CommandJob(Job):
    is_background = True

    def __init__(self, name: str, command: list[str], environment: dict[str, str]) -> None:
        self.name, self.command, self.environment = name, command, environment

    def run(self, context: JobContext) -> list[Result]:
        return self.run_command(context, ROOT_DIRECTORY)

    def run_command(self, context: JobContext, directory: pathlib.Path) -> list[Result]:
        if os.sep not in self.command[0] and shutil.which(self.command[0]) is None:
            return [Result(self.name, Status.SKIPPED, f"{self.command[0]} is not installed")]
        exit_status, _ = context.run_process(self.command, directory, self.environment)
        return [Result(self.name, Status.FAILED if exit_status else Status.PASSED, f"exit status {exit_status}")]


class CompilerJob(CommandJob):
    """Runs on a copy of the sources, because the other jobs are using the compiled classes."""

    def run(self, context: JobContext) -> list[Result]:
        with tempfile.TemporaryDirectory(dir=TARGET_DIRECTORY, prefix="lint-") as directory_name:
            directory = pathlib.Path(directory_name)
            for path in (path for pattern in ("mvnw", ".mvn", "pom.xml", "*/pom.xml", "*/src") for path in ROOT_DIRECTORY.glob(pattern)):
                destination = directory / path.relative_to(ROOT_DIRECTORY)
                destination.parent.mkdir(exist_ok=True)
                (shutil.copytree if path.is_dir() else shutil.copy)(path, destination)
            return self.run_command(context, directory)


class ConsistencyJob(Job):
    is_background = True

    def __init__(self, name: str, list_problems: Callable[[], list[str]]) -> None:
        self.name, self.list_problems = name, list_problems

    def run(self, context: JobContext) -> list[Result]:
        problems = self.list_problems()
        return [Result(self.name, Status.FAILED if problems else Status.PASSED, "\n".join(problems))]


def list_stale_subset_patterns(test_names: list[str]) -> list[str]:
    subset = Selection(read_quick_subset())
    for name in test_names:
        subset.includes(name)
    return [f"no test matches {pattern} of {QUICK_SUBSET_PATH}" for pattern in sorted(subset.unused_patterns)]


def list_check_jobs(java_home: pathlib.Path, test_names: list[str]) -> list[Job]:
    environment = {**MAVEN_ENVIRONMENT, "JAVA_HOME": str(java_home)}
    # The option --quiet would hide the warnings that fail the build.
    lint_command = [argument for argument in MAVEN_COMMAND if argument != "--quiet"]
    return [CompilerJob("lint.java", [*lint_command, "--threads", "3", "--fail-at-end", "-Plint", "test-compile"], environment),
            CommandJob("lint.format", [*MAVEN_COMMAND, "--fail-at-end", "spotless:check"], environment),
            CommandJob("lint.python", ["ruff", "check", "--no-cache", "--config", "system-tests/cases/ruff.toml", *PYTHON_PATHS], {}),
            CommandJob("runner", [sys.executable, "-B", "-m", "unittest", "runner.test_runner"], {"PYTHONPATH": "system-tests"}),
            ConsistencyJob("lint.journal", lambda: list_inconsistencies(list_bugs())),
            ConsistencyJob("lint.links", lambda: list_dead_links(list_manual_pages())),
            ConsistencyJob("lint.subset", lambda: list_stale_subset_patterns(test_names))]
