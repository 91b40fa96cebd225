"""Runs jobs side by side, longest first, within the machine's cores and memory. See journal/test-time.md."""
import dataclasses
import os
import pathlib
import queue
import sys
import threading
import time
import traceback
from typing import Iterator, Optional, Sequence

from .costs import Cost, estimate_cost
from .jobs import Job, JobContext, Result, Status
from .machine import CpuMeter, PortBlock, reserve_ports
from .processes import ProcessTracker

# The remainder is slack for the bursts of fault tests. Background jobs use it in between.
FOREGROUND_CPU_SHARE = 0.75
MEMORY_SHARE = 0.7
# The weight of a sample in the mean utilization. Without the mean, each short dip would admit more jobs.
SMOOTHING_FACTOR = 0.15
# The start of a cluster is its busiest moment, so starts are spread out.
START_INTERVAL_SECONDS = 0.25
SAMPLE_INTERVAL_SECONDS = 0.5
MIN_TIMEOUT_SECONDS = 1800
BACKGROUND_NICENESS = 15


@dataclasses.dataclass(frozen=True)
class Capacity:
    core_count: float
    memory_mib: float
    job_count: int


@dataclasses.dataclass(frozen=True)
class Completion:
    job: Job
    results: list[Result]
    cost: Cost
    log_path: pathlib.Path


class JobQueue:
    """Decides which job starts next. No job overtakes a longer one of its class, so a large job cannot starve."""

    def __init__(self, jobs: Sequence[Job], costs: dict[str, Cost], capacity: Capacity) -> None:
        self.costs, self.capacity = {job.name: estimate_cost(job.name, costs) for job in jobs}, capacity
        self.pending = sorted(jobs, key=lambda job: (-self.costs[job.name].seconds, job.name))
        self.running: list[Job] = []

    def sum_cores(self, is_background: bool) -> float:
        return sum(self.costs[job.name].core_count for job in self.running if job.is_background == is_background)

    def list_startable(self, utilization: float) -> list[Job]:
        """Returns at most one job of each class. A job that exceeds the capacity runs alone."""
        foreground, background = (next((job for job in self.pending if job.is_background == flag), None) for flag in (False, True))
        foreground_limit = FOREGROUND_CPU_SHARE * self.capacity.core_count
        # The measurement corrects an outdated table of costs. Other users of the cores cannot stop the run altogether.
        admission_limit = foreground_limit / 4 if utilization > FOREGROUND_CPU_SHARE else foreground_limit
        background_limit = self.capacity.core_count - (foreground_limit if foreground else self.sum_cores(False))
        return [job for job, limit in ((foreground, admission_limit), (background, background_limit)) if job and self.fits(job, limit)]

    def fits(self, job: Job, core_limit: float) -> bool:
        used_core_count = self.sum_cores(job.is_background)
        memory_mib = sum(self.costs[other.name].memory_mib for other in (job, *self.running))
        return not self.running or (
            len(self.running) < self.capacity.job_count and memory_mib <= MEMORY_SHARE * self.capacity.memory_mib
            and (not used_core_count or used_core_count + self.costs[job.name].core_count <= core_limit))

    def mark_started(self, job: Job) -> None:
        self.pending.remove(job)
        self.running.append(job)


def run_job(job: Job, context: JobContext) -> list[Result]:
    """Never raises, and never returns an empty list."""
    try:
        # On Linux the niceness belongs to the calling thread, whose child processes inherit it.
        if job.is_background and sys.platform == "linux":
            os.nice(BACKGROUND_NICENESS)
        context.log_path.write_text("")
        return job.run(context) or [Result(job.name, Status.FAILED, "the job ran no test")]
    except Exception:
        return [Result(job.name, Status.FAILED, traceback.format_exc())]


def run_jobs(job_queue: JobQueue, log_directory: pathlib.Path, first_port: int) -> Iterator[Completion]:
    """Yields each job as it ends. Kills the processes that a job leaves behind, and all when the generator is closed."""
    tracker, cpu_meter = ProcessTracker(), CpuMeter()
    ended_jobs: queue.Queue[tuple[Job, list[Result], float, pathlib.Path]] = queue.Queue()
    port_blocks: dict[Job, PortBlock] = {}

    def start_job(job: Job) -> bool:
        ports: Optional[PortBlock] = None
        if job.needs_ports:
            ports = reserve_ports(first_port)
            if ports is None and not port_blocks:
                raise RuntimeError(f"no block of ports from {first_port} is free; choose another --base-port")
            if ports is None:
                return False
            port_blocks[job] = ports
        context = JobContext(tracker.create_environment(job.name), log_directory / f"{job.name}.log",
                             max(MIN_TIMEOUT_SECONDS, 10 * job_queue.costs[job.name].cpu_seconds), ports.base_port if ports else 0,
                             has_own_session=sys.platform == "linux" and not job.is_background)
        start_time = time.monotonic()
        threading.Thread(target=lambda: ended_jobs.put((job, run_job(job, context), time.monotonic() - start_time, context.log_path)),
                         daemon=True).start()
        job_queue.mark_started(job)
        return True

    sample_time = utilization = mean_utilization = 0.0
    try:
        while job_queue.pending or job_queue.running:
            if time.monotonic() - sample_time >= SAMPLE_INTERVAL_SECONDS:
                tracker.sample_usage()
                sample_time, utilization = time.monotonic(), cpu_meter.measure_utilization()
                mean_utilization += SMOOTHING_FACTOR * (utilization - mean_utilization)
            for job in job_queue.list_startable(max(utilization, mean_utilization)):
                if start_job(job):
                    break
            time.sleep(START_INTERVAL_SECONDS)
            while not ended_jobs.empty():
                job, results, seconds, log_path = ended_jobs.get()
                tracker.kill_processes(job.name)
                job_queue.running.remove(job)
                if job in port_blocks:
                    port_blocks.pop(job).close()
                yield Completion(job, results, Cost(seconds, tracker.get_cpu_seconds(job.name), tracker.peak_memory_mib[job.name]), log_path)
    finally:
        tracker.kill_processes()
