"""Compiles the product, the tests and the earlier releases."""
import json
import os
import pathlib
import shutil
import subprocess
import sys
from typing import Optional

from .installation import C1_OPTION
from .paths import ROOT_DIRECTORY, TARGET_DIRECTORY

MAVEN_COMMAND = ["./mvnw", "--batch-mode", "--no-transfer-progress", "--quiet"]
# C1 halves the CPU time of a build.
MAVEN_ENVIRONMENT = {"MAVEN_OPTS": f"{C1_OPTION} {os.environ.get('MAVEN_OPTS', '')}"}
CLASS_PATH_FILE = "target/test-class-path.txt"
SOURCES_PATH = TARGET_DIRECTORY / "built-sources.json"
# Scripts read the launcher of each of these releases from an environment variable.
RELEASE_COMMITS = {"CONVOY_PREVIOUS": "e5a97df", "CONVOY_LAST_RELEASE": "034bf420", "CONVOY_LEVEL_3_RELEASE": "43a9ebe2",
                   "CONVOY_LEVEL_4_RELEASE": "9377aa91"}
MISSING_COMMIT_STATUS = 3


def list_modules() -> list[pathlib.Path]:
    return sorted(path.parent for path in ROOT_DIRECTORY.glob("*/pom.xml"))


def list_test_modules() -> list[pathlib.Path]:
    return [module for module in list_modules() if (module / "src/test/java").is_dir()]


def read_source_times() -> dict[str, int]:
    return {str(path): path.stat().st_mtime_ns for pattern in ("pom.xml", "*/pom.xml", "*/src/**/*")
            for path in ROOT_DIRECTORY.glob(pattern) if path.is_file()}


def clean_if_needed() -> None:
    """Maven would keep the outputs of removed files, protobuf messages and dependencies."""
    source_times = read_source_times()
    built_times = json.loads(SOURCES_PATH.read_text()) if SOURCES_PATH.exists() else {}
    if not built_times or any(path not in source_times or (path.endswith(("pom.xml", ".proto")) and source_times[path] != built_time)
                              for path, built_time in built_times.items()):
        for module in list_modules():
            shutil.rmtree(module / "target", ignore_errors=True)


def build_tests(java_home: pathlib.Path) -> None:
    """Packages all modules, compiles their tests and writes their class paths, unless no source has changed."""
    source_times = read_source_times()
    launcher_stamp = ROOT_DIRECTORY / "cli/target/build.stamp"
    if (SOURCES_PATH.exists() and json.loads(SOURCES_PATH.read_text()) == source_times and launcher_stamp.exists()
            and all((module / CLASS_PATH_FILE).exists() for module in list_test_modules())):
        return
    print("Building Convoy and its tests...", flush=True)
    for directory in (launcher_stamp.parent, TARGET_DIRECTORY):
        directory.mkdir(exist_ok=True)
    # As in bin/convoy, the stamp dates from the start of the build.
    new_stamp = launcher_stamp.with_suffix(".tests")
    new_stamp.touch()
    if subprocess.run([*MAVEN_COMMAND, "--threads", "4", "-DskipTests", "package", "dependency:build-classpath",
                       f"-Dmdep.outputFile={CLASS_PATH_FILE}"],
                      cwd=ROOT_DIRECTORY, env={**os.environ, **MAVEN_ENVIRONMENT, "JAVA_HOME": str(java_home)}).returncode:
        sys.exit("The build failed.")
    new_stamp.replace(launcher_stamp)
    SOURCES_PATH.write_text(json.dumps(source_times))


def install_maven(java_home: pathlib.Path) -> None:
    """The wrapper takes no lock, so several builds must not be the first to start it."""
    subprocess.run([*MAVEN_COMMAND, "--version"], check=True, stdout=subprocess.DEVNULL, cwd=ROOT_DIRECTORY,
                   env={**os.environ, "JAVA_HOME": str(java_home)})


def build_product() -> None:
    subprocess.run([ROOT_DIRECTORY / "bin/convoy", "--version"], check=True, stdout=subprocess.DEVNULL, env={**os.environ, **MAVEN_ENVIRONMENT})


def build_release(commit: str) -> Optional[pathlib.Path]:
    """Returns the directory of the built release, or None if the Git history lacks the commit."""
    directory = TARGET_DIRECTORY / "releases" / commit
    build = subprocess.run([ROOT_DIRECTORY / "bin/build-release", commit, directory])
    if build.returncode == MISSING_COMMIT_STATUS:
        return None
    build.check_returncode()
    return directory
