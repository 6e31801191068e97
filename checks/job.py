"""One command of the checks, and how it ended."""
import contextlib
import ctypes
import os
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

from checks import cores
from checks.costs import Cost

PR_SET_CHILD_SUBREAPER = 36


@dataclass(frozen=True)
class Outcome:
    status: int
    cost: Cost
    # The share of the cores' time that the host took away meanwhile.
    stolen: float


@dataclass(eq=False)
class Job:
    area: str
    name: str
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    limit_s: int = 900
    # A job that is not enforced is reported, and fails nothing.
    is_enforced: bool = True
    # An open case may go wrong, but must be able to run.
    is_open: bool = False
    # It judges by the clock, and so runs last, with no other job beside it.
    is_alone: bool = False
    process: subprocess.Popen[bytes] | None = None

    def run(self, log: Path, first_port: int) -> Outcome:
        """Runs in a process group of its own, which ends with it."""
        # Orphans come to this process, so that their CPU time can be counted.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        start, ticks = time.monotonic(), cores.ticks()
        with log.open("wb") as output:
            self.process = process = subprocess.Popen(
                ["timeout", "--foreground", "-k", "20", str(self.limit_s), "env", "--default-signal", *self.command],
                env=os.environ | self.environment | {"FIRST_PORT": str(first_port)},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        cpu_s = usage.ru_utime + usage.ru_stime
        self.send(signal.SIGKILL)
        self.process = None
        with contextlib.suppress(ChildProcessError):
            while True:
                usage = os.wait4(-process.pid, 0)[2]
                cpu_s += usage.ru_utime + usage.ru_stime
        spent = cores.ticks() - ticks
        return Outcome(process.returncode, Cost(time.monotonic() - start, cpu_s), spent.stolen / max(spent.all, 1))

    def send(self, number: signal.Signals) -> None:
        if process := self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, number)
