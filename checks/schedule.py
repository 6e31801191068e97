"""Starts the longest jobs first, and only as many as leave the cores some slack.

Most jobs mostly wait, so their number says little about the load. Their measured CPU time does, but only on a
machine like the one that measured it. So the kernel is asked too, once half of the room is taken.
"""
from collections.abc import Callable, Generator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

from checks.costs import UNMEASURED, Cost
from checks.job import Job, Outcome

# A job is busiest while its JVMs start, so no two jobs start together.
START_GAP_S = 0.5
LEAST_SLACK = 0.15
# A job that needs cores to itself gets this many, or all if it keeps over a third of them busy.
CORES_FOR_DEADLINES = 16


@dataclass(frozen=True)
class Room:
    cores: set[int]
    # How many cores the jobs may keep busy, by their measured costs.
    busy_cores: float
    slots: int
    slack: Callable[[], float]


def run(jobs: list[Job], costs: dict[str, Cost], room: Room, logs: Path) -> Generator[tuple[Job, Outcome], None, None]:
    """Yields each job as it ends. Closing it stops those that still run."""

    def cost(job: Job) -> Cost:
        return costs.get(job.name, costs.get(job.name.partition("@")[0], UNMEASURED))

    waiting = sorted(jobs, key=lambda job: (0, -cost(job).cores) if job.is_alone else (1, cost(job).wall_s))
    running: dict[Future[Outcome], tuple[Job, set[int]]] = {}

    def cores_for(job: Job) -> set[int]:
        """No cores means that it must wait."""
        if job.is_alone:
            free = sorted(room.cores.difference(*(cores for _, cores in running.values())))
            is_light = 3 * cost(job).cores <= CORES_FOR_DEADLINES and len(room.cores) >= 2 * CORES_FOR_DEADLINES
            wanted = CORES_FOR_DEADLINES if is_light else len(room.cores)
            return set(free[:wanted]) if len(free) >= wanted else set()
        busy = cost(job).cores + sum(cost(other).cores for other, _ in running.values())
        allowed = room.busy_cores if room.slack() >= LEAST_SLACK else room.busy_cores / 2
        return room.cores if not running or busy <= allowed else set()

    with ThreadPoolExecutor(room.slots) as pool:
        try:
            while waiting or running:
                if waiting and len(running) < room.slots and (cores := cores_for(waiting[-1])):
                    job = waiting.pop()
                    running[pool.submit(job.run, logs, cores)] = job, cores
                for ended in wait(running, START_GAP_S, FIRST_COMPLETED).done:
                    yield running.pop(ended)[0], ended.result()
        finally:
            for job, _ in running.values():
                job.stop()
