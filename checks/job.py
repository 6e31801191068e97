"""One command of the checks, and how it ended."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

from checks import cores, sandbox
from checks.costs import Cost

# Below the ports that the kernel gives to clients.
FIRST_PORT = 16_400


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
    # It judges by the clock, and so runs last, with no other job on its cores.
    is_alone: bool = False
    # It takes too long for every run, so it runs only when it is named.
    is_by_hand: bool = False
    process: subprocess.Popen[bytes] | None = None

    def run(self, logs: Path, own_cores: set[int]) -> Outcome:
        """Leaves its output in NAME.log. If it fails, its /tmp stays in NAME.tmp."""
        folder = logs / f"{self.name}.tmp"
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        folder.chmod(0o1777)
        pinned = ["taskset", "--cpu-list", ",".join(map(str, own_cores))]
        start, ticks = time.monotonic(), cores.ticks()
        with (logs / f"{self.name}.log").open("wb") as output:
            self.process = process = subprocess.Popen(
                [*pinned, sys.executable, "-I", sandbox.__file__, str(folder), str(self.limit_s), *self.command],
                env=os.environ | self.environment | {"FIRST_PORT": str(FIRST_PORT), "KEEP": "1"},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                # Linux may share the cores by session, and then no job starves another.
                start_new_session=True,
            )
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        self.process = None
        cost, spent = Cost(time.monotonic() - start, usage.ru_utime + usage.ru_stime), cores.ticks() - ticks
        if process.returncode == 0 or (self.is_open and process.returncode == 1):
            shutil.rmtree(folder, ignore_errors=True)
        return Outcome(process.returncode, cost, spent.stolen / max(spent.all, 1))

    def stop(self) -> None:
        if process := self.process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGTERM)
