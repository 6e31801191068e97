"""What the cores that the checks may use have spent their time on."""
import os
import time
from collections import deque
from dataclasses import dataclass
from pathlib import Path

LATELY_S = 2


@dataclass(frozen=True)
class Ticks:
    """Stolen ticks are those that the host of a virtual machine gave to somebody else."""

    all: int
    idle: int
    stolen: int

    def __sub__(self, earlier: "Ticks") -> "Ticks":
        return Ticks(self.all - earlier.all, self.idle - earlier.idle, self.stolen - earlier.stolen)


def ticks() -> Ticks:
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [row[1:9] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in ours]
    sums = [sum(map(int, column)) for column in zip(*rows)]
    return Ticks(all=sum(sums), idle=sums[3] + sums[4], stolen=sums[7])


class Slack:
    """The share of the cores that has been idle lately."""

    def __init__(self) -> None:
        self.samples = deque([(time.monotonic(), ticks())])

    def __call__(self) -> float:
        self.samples.append((time.monotonic(), ticks()))
        while self.samples[-1][0] - self.samples[1][0] > LATELY_S:
            self.samples.popleft()
        spent = self.samples[-1][1] - self.samples[0][1]
        return spent.idle / spent.all if spent.all else 0
