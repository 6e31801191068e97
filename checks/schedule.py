"""Starts the longest jobs first, and only as many as leave the cores some slack.

Most jobs mostly wait, so their number says little about the load. Their measured CPU time does, but only on a
machine like the one that measured it. So the kernel is asked too, once half of the room is taken.
"""
import signal
from collections.abc import Callable, Generator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from checks.costs import UNMEASURED, Cost
from checks.job import Job, Outcome

PORTS_PER_JOB = 400
# A job is busiest while its JVMs start, so no two jobs start together.
START_GAP_S = 0.5
LEAST_SLACK = 0.15


@dataclass(frozen=True)
class Room:
    cores: float
    slots: int
    first_port: int
    slack: Callable[[], float]


def run(jobs: list[Job], costs: dict[str, Cost], room: Room, logs: Path) -> Generator[tuple[Job, Outcome], None, None]:
    """Yields each job as it ends. Closing it stops those that still run."""

    def cost(job: Job) -> Cost:
        return costs.get(job.name, costs.get(job.name.partition("@")[0], UNMEASURED))

    waiting = sorted(jobs, key=lambda job: (not job.is_alone, cost(job).wall_s))
    ports = [room.first_port + PORTS_PER_JOB * slot for slot in range(room.slots)]
    running: dict[Future[Outcome], tuple[Job, int]] = {}

    def fits(job: Job) -> bool:
        cores = cost(job).cores + sum(cost(other).cores for other, _ in running.values())
        allowed = room.cores if room.slack() >= LEAST_SLACK else room.cores / 2
        return not running or (not job.is_alone and cores <= allowed)

    with ThreadPoolExecutor(room.slots) as pool:
        try:
            while waiting or running:
                if waiting and ports and fits(waiting[-1]):
                    job, port = waiting.pop(), ports.pop(0)
                    running[pool.submit(job.run, logs / f"{job.name}.log", port)] = job, port
                for ended in wait(running, START_GAP_S, FIRST_COMPLETED).done:
                    job, port = running.pop(ended)
                    ports.append(port)
                    yield job, ended.result()
        finally:
            for job, _ in running.values():
                job.send(signal.SIGTERM)
