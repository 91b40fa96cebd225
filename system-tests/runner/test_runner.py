"""Tests of the runner itself: above all, that it reports no test as passed that did not run."""
import contextlib
import io
import os
import pathlib
import random
import subprocess
import sys
import tempfile
import unittest
from unittest import mock

from .build import RELEASE_COMMITS
from .costs import DEFAULT_COST, Cost, estimate_cost
from .jobs import Job, JobContext, Result, Selection, Status
from .junit import TestMethod, parse_results
from .links import list_anchors, list_dead_links
from .report import Report
from .scheduler import Capacity, JobQueue, run_jobs
from .scripts import Bug, Outcome, ScriptJob, parse_verdict


class EmptyJob(Job):
    def __init__(self, name: str, is_background: bool = False) -> None:
        self.name, self.is_background = name, is_background

    def run(self, context: JobContext) -> list[Result]:
        return []


class RaisingJob(EmptyJob):
    def run(self, context: JobContext) -> list[Result]:
        raise ValueError("planted")


class LeakingJob(EmptyJob):
    def run(self, context: JobContext) -> list[Result]:
        self.process = subprocess.Popen([sys.executable, "-c", "import time; print(flush=True); time.sleep(60)"],
                                        env=context.environment, start_new_session=True, stdout=subprocess.PIPE)
        with self.process.stdout as output:
            output.readline()
        return [Result(self.name, Status.PASSED)]


def run_single_job(job: Job) -> list[Result]:
    with tempfile.TemporaryDirectory() as directory:
        (completion,) = run_jobs(JobQueue([job], {}, Capacity(1, 1, 1)), pathlib.Path(directory), 0)
    return completion.results


class SchedulerTest(unittest.TestCase):
    def test_starts_every_job_longest_first_within_the_capacity(self) -> None:
        for seed in range(200):
            generator = random.Random(seed)
            jobs = [EmptyJob(str(number), generator.random() < 0.3) for number in range(40)]
            costs = {job.name: Cost(generator.uniform(1, 200), generator.uniform(0, 400), generator.uniform(100, 9000)) for job in jobs}
            capacity = Capacity(generator.choice([1, 2, 32]), generator.choice([4000, 128000]), generator.choice([1, 4, 100]))
            job_queue, started = JobQueue(jobs, costs, capacity), []
            while job_queue.pending:
                startable = job_queue.list_startable(generator.random())
                if not startable:
                    job_queue.running.remove(generator.choice(job_queue.running))
                    continue
                job_queue.mark_started(startable[0])
                started.append(startable[0])
                self.assertLessEqual(len(job_queue.running), capacity.job_count)
                if len(job_queue.running) > 1:
                    self.assertLessEqual(sum(costs[job.name].memory_mib for job in job_queue.running), capacity.memory_mib)
                if sum(not job.is_background for job in job_queue.running) > 1:
                    self.assertLess(job_queue.sum_cores(False), capacity.core_count)
            self.assertCountEqual(started, jobs)
            durations = [costs[job.name].seconds for job in started if not job.is_background]
            self.assertEqual(durations, sorted(durations, reverse=True))

    def test_new_job_gets_the_cost_of_its_closest_relatives(self) -> None:
        costs = {"system.A#first": Cost(10, 10, 100), "system.A#second": Cost(20, 60, 300), "system.B": Cost(500, 500, 900)}
        self.assertEqual(estimate_cost("system.A#third", costs), Cost(20, 40, 200))
        self.assertEqual(estimate_cost("server.search", costs), DEFAULT_COST)

    def test_job_without_a_test_or_with_an_exception_fails(self) -> None:
        for job in (EmptyJob("empty"), RaisingJob("raising")):
            self.assertEqual([result.status for result in run_single_job(job)], [Status.FAILED])

    @unittest.skipUnless(os.path.isdir("/proc/self"), "needs /proc")
    def test_kills_the_processes_that_a_job_leaves(self) -> None:
        job = LeakingJob("leaking")
        run_single_job(job)
        self.assertEqual(job.process.wait(), -9)


class ResultTest(unittest.TestCase):
    def test_method_without_a_result_fails(self) -> None:
        methods = [TestMethod(pathlib.Path(), class_name, name, f"[{class_name}]/[{name}]", False)
                   for class_name, name in (("A", "plain"), ("A", "parameterized"), ("A", "lost"), ("B", "disabled"))]
        report = "passed\t[A]/[plain]\tA#plain\t\nfailed\t[A]/[parameterized]/[1]\tA#parameterized 1\twrong\nskipped\t[B]\tB\toff\npassed\t[A]/[lo"
        self.assertEqual([(result.name, result.status) for result in parse_results(report, methods)], [
            ("A#plain", Status.PASSED), ("A#parameterized 1", Status.FAILED), ("B", Status.SKIPPED), ("A#lost", Status.FAILED)])

    def test_exit_status_counts_only_with_its_verdict(self) -> None:
        for exit_status, output, expected in ((0, "OK: a", Outcome.CORRECT), (1, "log\nVIOLATION: b", Outcome.VIOLATION),
                                              (0, "", Outcome.SETUP_ERROR), (1, "OK: a\nTraceback", Outcome.SETUP_ERROR)):
            self.assertEqual(parse_verdict(exit_status, output)[0], expected)

    def test_summary_has_the_setup_errors_of_a_script_that_passed(self) -> None:
        script = pathlib.Path(__file__)
        job = ScriptJob(Bug("planted-1", "fixed", script, [script]), script, mock.Mock())
        job.needs_ports, report = False, Report()
        attempts = [(2, "SETUP ERROR: home is not writable"), (-15, ""), (0, "OK: a")]
        with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()) as output, \
                mock.patch.object(JobContext, "run_process", side_effect=attempts), mock.patch.dict(RELEASE_COMMITS, clear=True):
            (completion,) = run_jobs(JobQueue([job], {}, Capacity(1, 1, 1)), pathlib.Path(directory), 0)
            report.add_completion(completion, 1)
            report.print_summary()
        self.assertIn(f"RETRIED {job.name}: passed after these setup errors; see {completion.log_path}\n"
                      "    SETUP ERROR: home is not writable\n    exit status -15 without a verdict\n", output.getvalue())

    def test_patterns_match_whole_components(self) -> None:
        selection = Selection(["store-1", "^server.search", "FaultTest#kill*", "!SlowTest", "^FaultTest"])
        names = ["cases.a.store-1.x", "cases.a.store-12.x", "server.search.FastTest#a", "server.search.SlowTest#a",
                 "system.FaultTest#killsNode", "system.FaultTest#pausesNode"]
        self.assertEqual(list(filter(selection.includes, names)), [names[0], names[2], names[4]])
        self.assertEqual(selection.unused_patterns, {"^FaultTest"})


class LinkTest(unittest.TestCase):
    def test_anchors_follow_the_rules_of_github(self) -> None:
        text = "# 5. Connect `_bulk`, now\n## Limits\n```sh\n# comment\n```\n### Limits\n## See [the API](api.md)\n"
        self.assertEqual(list_anchors(text), {"5-connect-_bulk-now", "limits", "limits-1", "see-the-api"})

    def test_reports_missing_files_and_anchors_outside_code(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            page = pathlib.Path(directory, "page.md")
            pathlib.Path(directory, "other.md").write_text("# Other\n")
            page.write_text("# Page\n[a](#page) [`b`](other.md#other) [c](https://example.com/c) [d](./) `[e](code.md)`\n"
                            "```\n[f](block.md)\n```\n[g](#other) [h\nh](other.md#page) ![i](missing.png)\n")
            self.assertEqual(list_dead_links([page]), [
                f"{page}:6: #other: no such heading", f"{page}:7: other.md#page: no such heading", f"{page}:7: missing.png: no such file"])
