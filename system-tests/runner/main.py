"""Builds Convoy and runs tests side by side. Without arguments it runs the quick subset. See docs/testing.md."""
import argparse
import concurrent.futures
import contextlib
import signal
import sys

from .build import RELEASE_COMMITS, build_product, build_release, build_tests, clean_if_needed, install_maven
from .checks import list_check_jobs
from .costs import read_costs, write_costs
from .installation import Installation, find_java_home
from .jobs import Job, Selection, read_quick_subset
from .junit import list_junit_jobs
from .machine import PORT_BLOCK_COUNT, PORTS_PER_JOB, count_cores, get_memory_mib, reserve_ports
from .paths import ROOT_DIRECTORY, TARGET_DIRECTORY
from .report import Report, has_failed
from .scheduler import Capacity, JobQueue, run_jobs
from .scripts import list_script_jobs

LOG_DIRECTORY = TARGET_DIRECTORY / "logs"
# For fewer clusters, the AOT caches cost more than they save.
MIN_CLUSTER_COUNT_FOR_CACHES = 3


def parse_arguments(is_scripts_only: bool) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Runs reproduction scripts; by default all." if is_scripts_only else __doc__)
    parser.add_argument("patterns", nargs="*", metavar="PATTERN",
                        help="a part of the tests' names, such as server.search, NodeFailureTest or operator-3; !PATTERN excludes")
    parser.add_argument("--all", action="store_true", help="run the linters and every test")
    parser.add_argument("--list", action="store_true", help="print the jobs, longest first, and run none")
    parser.add_argument("--build-only", action="store_true", help="build what the jobs need, and run none")
    parser.add_argument("--update-costs", action="store_true", help="write the measured costs to system-tests/runner/costs.tsv")
    parser.add_argument("--jobs", type=int, default=sys.maxsize, help="the most jobs at a time; default: as cores and memory allow")
    parser.add_argument("--base-port", type=int, default=10000,
                        help=f"the scripts use up to {PORT_BLOCK_COUNT} blocks of {PORTS_PER_JOB} ports from here")
    if is_scripts_only:
        parser.add_argument("--commit", help="run the product of this commit, to see a script fail before its fix")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1, but is {arguments.jobs}")
    if not (arguments.patterns or arguments.all or is_scripts_only):
        arguments.patterns = read_quick_subset()
    return arguments


def prepare_jobs(arguments: argparse.Namespace, is_scripts_only: bool) -> list[Job]:
    """Builds what the selected tests need, and returns their jobs."""
    selection, java_home = Selection(arguments.patterns), find_java_home()
    if not is_scripts_only:
        clean_if_needed()
    if arguments.all:
        install_maven(java_home)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        # Otherwise the first job that needs a release builds it.
        release_builds = executor.map(build_release, RELEASE_COMMITS.values() if arguments.all else ())
        source_directory = ROOT_DIRECTORY
        if not is_scripts_only:
            build_tests(java_home)
        elif arguments.commit:
            source_directory = build_release(arguments.commit) or sys.exit(f"The Git history lacks --commit {arguments.commit}.")
        else:
            build_product()
        installation = Installation(source_directory)
        jobs = list_script_jobs(selection, installation)
        if not is_scripts_only:
            jobs += list_junit_jobs(selection, installation)
            jobs += [job for job in list_check_jobs(java_home, selection.offered_names) if selection.includes(job.name)]
        if selection.unused_patterns or not jobs:
            sys.exit(f"No test matches {', '.join(sorted(selection.unused_patterns)) or 'the selection'}.")
        if not arguments.list and sum(job.name.startswith(("cases.", "system.")) for job in jobs) >= MIN_CLUSTER_COUNT_FOR_CACHES:
            ports = reserve_ports(arguments.base_port) or sys.exit(f"No block of ports from --base-port {arguments.base_port} is free.")
            with contextlib.closing(ports):
                installation.create_caches(ports.base_port)
        list(release_builds)
    return jobs


def main(is_scripts_only: bool = False) -> int:
    arguments, report, costs = parse_arguments(is_scripts_only), Report(), read_costs()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    jobs = prepare_jobs(arguments, is_scripts_only)
    job_queue = JobQueue(jobs, costs, Capacity(count_cores(), get_memory_mib(), arguments.jobs))
    if arguments.list:
        print(*(job.name for job in job_queue.pending), sep="\n")
    if arguments.list or arguments.build_only:
        return 0

    LOG_DIRECTORY.mkdir(exist_ok=True)
    print(f"[{report.format_elapsed_time()}] Running {len(jobs)} jobs on {count_cores():g} cores. Logs: {LOG_DIRECTORY}", flush=True)
    with contextlib.suppress(KeyboardInterrupt), contextlib.closing(run_jobs(job_queue, LOG_DIRECTORY, arguments.base_port)) as completions:
        for completion in completions:
            report.add_completion(completion, len(jobs))
    if not is_scripts_only and not arguments.patterns:
        costs = {job.name: costs[job.name] for job in jobs if job.name in costs}
    costs.update({completion.job.name: completion.cost for completion in report.completions if not has_failed(completion)})
    write_costs(costs, LOG_DIRECTORY / "costs.tsv")
    if arguments.update_costs:
        write_costs(costs)
    unfinished_count = len(jobs) - len(report.completions)
    if unfinished_count:
        print(f"Interrupted with {unfinished_count} jobs unfinished.")
    report.print_summary()
    return int(unfinished_count > 0 or any(map(has_failed, report.completions)))
