"""Discovers the JUnit tests of all modules, and groups them into jobs of one JVM each."""
import collections
import concurrent.futures
import dataclasses
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile

from .build import CLASS_PATH_FILE, list_test_modules
from .installation import C1_OPTION, Installation
from .jobs import Job, JobContext, Result, Selection, Status
from .machine import count_cores
from .paths import TARGET_DIRECTORY

MAIN_CLASS = "dev.convoy.system.runner.JUnitMain"
# Classes that are run by hand, through Maven.
MANUAL_CLASS_SUFFIXES = ("Benchmark", "Recorder")
# These modules use no clock, so their tests are background jobs.
CLOCKLESS_MODULES = ("model", "protocol", "simulation")
# Unit tests that take too long to share the JVM of their package.
SEPARATE_CLASSES = ("PlacementGroupsTest",)


@dataclasses.dataclass(frozen=True)
class TestMethod:
    """`has_own_cluster` means that the method shares no state with the others of its class."""
    module: pathlib.Path
    class_name: str
    method_name: str
    unique_id: str
    has_own_cluster: bool

    def get_job_name(self) -> str:
        package_name, _, simple_name = self.class_name.rpartition(".")
        if self.has_own_cluster:
            return f"{self.class_name}#{self.method_name}"
        return self.class_name if self.module.name in ("simulation", "system-tests") or simple_name in SEPARATE_CLASSES else package_name


class JUnitLauncher:
    def __init__(self, installation: Installation) -> None:
        self.installation = installation
        # Other modules must not get the resources that lie beside the main class, such as junit-platform.properties.
        self.main_directory = TARGET_DIRECTORY / "runner-classes"
        package_path = MAIN_CLASS.rpartition(".")[0].replace(".", "/")
        shutil.copytree(TARGET_DIRECTORY / "test-classes" / package_path, self.main_directory / package_path, dirs_exist_ok=True)

    def create_command(self, module: pathlib.Path, jvm_options: list[str]) -> list[str]:
        # `convoy local` looks for the store's jars beside its own, and the caches fit only the installed ones.
        dependencies = [installed if (installed := self.installation.directory / "lib" / os.path.basename(path)).exists() else path
                        for path in (module / CLASS_PATH_FILE).read_text().split(os.pathsep)]
        class_path = [module / "target/test-classes", module / "target/classes", *dependencies, self.main_directory]
        return [str(self.installation.java_home / "bin/java"), "-ea", "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow", *jvm_options, "-cp", os.pathsep.join(map(str, class_path)), MAIN_CLASS]

    def list_jvm_options(self, module: pathlib.Path, job_name: str) -> list[str]:
        if module.name == "system-tests":
            return [C1_OPTION, "-XX:+UseSerialGC", "-Djunit.jupiter.execution.parallel.enabled=false",
                    f"-Dconvoy.local.classPath={self.installation.class_path}", self.installation.format_member_property()]
        if module.name == "simulation":
            # Each mutant reloads every class and ends before the optimizing compiler pays off.
            return [*([] if job_name.endswith("SimulationTest") else [C1_OPTION]), "-XX:ReservedCodeCacheSize=512m",
                    "-XX:+UseParallelGC", "-XX:MaxNewSize=1g", f"-XX:ActiveProcessorCount={min(4, max(1, int(count_cores())))}"]
        return ["-XX:ParallelGCThreads=2", "-XX:CICompilerCount=2"]

    def discover_tests(self, module: pathlib.Path) -> list[TestMethod]:
        with tempfile.NamedTemporaryFile("r") as output_file:
            if subprocess.run([*self.create_command(module, [C1_OPTION, "-XX:+UseSerialGC"]), "discover", "target/test-classes", output_file.name],
                              cwd=module).returncode:
                sys.exit(f"The discovery of the tests of {module.name} failed.")
            rows = [line.rstrip("\n").split("\t") for line in output_file]
        source_directory = module / "src/test/java"
        expected_classes = {".".join(path.relative_to(source_directory).with_suffix("").parts) for path in source_directory.rglob("*Test.java")
                            if f"abstract class {path.stem}" not in path.read_text()}
        missing_classes = expected_classes - {class_name.partition("$")[0] for class_name, *_ in rows}
        if missing_classes:
            sys.exit(f"JUnit finds no test in {', '.join(sorted(missing_classes))}.")
        return [TestMethod(module, class_name.removeprefix("dev.convoy."), method_name, unique_id, has_own_cluster == "true")
                for class_name, method_name, unique_id, has_own_cluster in rows if not class_name.endswith(MANUAL_CLASS_SUFFIXES)]


def parse_results(report: str, methods: list[TestMethod]) -> list[Result]:
    """Each method that has no result, of its own, of an invocation or of its class, counts as a failure."""
    rows = [line.split("\t") for line in report.split("\n") if line.count("\t") == 3]
    results = [Result(name.removeprefix("dev.convoy."), Status(status), message) for status, _, name, message in rows]
    reported_ids = {unique_id + "/" for _, unique_id, _, _ in rows}
    return results + [Result(f"{method.class_name}#{method.method_name}", Status.FAILED, "the test did not run") for method in methods
                      if not any(unique_id.startswith(method.unique_id + "/") or method.unique_id.startswith(unique_id)
                                 for unique_id in reported_ids)]


class JUnitJob(Job):
    def __init__(self, name: str, methods: list[TestMethod], launcher: JUnitLauncher) -> None:
        self.name, self.methods, self.launcher, self.module = name, methods, launcher, methods[0].module
        self.is_background = self.module.name in CLOCKLESS_MODULES

    def run(self, context: JobContext) -> list[Result]:
        with tempfile.NamedTemporaryFile("w") as ids_file, tempfile.NamedTemporaryFile("r") as report_file:
            print(*(method.unique_id for method in self.methods), sep="\n", file=ids_file, flush=True)
            command = self.launcher.create_command(self.module, self.launcher.list_jvm_options(self.module, self.name))
            exit_status, _ = context.run_process([*command, "execute", ids_file.name, report_file.name], self.module)
            results = parse_results(report_file.read(), self.methods)
        return results + ([Result(self.name, Status.FAILED, f"the JVM exited with status {exit_status}")] if exit_status else [])


def list_junit_jobs(selection: Selection, installation: Installation) -> list[Job]:
    launcher = JUnitLauncher(installation)
    methods_by_job: dict[tuple[pathlib.Path, str], list[TestMethod]] = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for methods in executor.map(launcher.discover_tests, list_test_modules()):
            for method in methods:
                if selection.includes(f"{method.class_name}#{method.method_name}"):
                    methods_by_job[method.module, method.get_job_name()].append(method)
    return [JUnitJob(name, methods, launcher) for (_, name), methods in methods_by_job.items()]
