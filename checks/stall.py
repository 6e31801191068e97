"""Runs a command, and holds up single threads of its processes at random, as an overloaded machine would.

A test that depends on which thread wins a race then fails far more often, and no core has to be kept busy for it.
"""
import argparse
import contextlib
import ctypes
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

DETACH, SEIZE, INTERRUPT = 17, 0x4206, 0x4207
ANY_THREAD = 0x40000000
LOOK_S = 0.1

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4


def states(folder: Path) -> Iterator[tuple[int, bytes, bytes, int]]:
    """The id, name, state and parent of each process or thread in a folder of /proc."""
    with contextlib.suppress(OSError):
        for number in filter(str.isdigit, os.listdir(folder)):
            with contextlib.suppress(OSError):
                head, tail = (folder / number / "stat").read_bytes().rsplit(b") ", 1)
                state, parent, _ = tail.split(maxsplit=2)
                yield int(number), head.split(b"(", 1)[1], state, int(parent)


def running_threads(ancestor: int) -> Iterator[int]:
    """Those of the JVMs among a process and its descendants."""
    processes = list(states(Path("/proc")))
    family = {ancestor}
    while children := {process for process, _, _, parent in processes if parent in family} - family:
        family |= children
    for jvm in (process for process, name, _, _ in processes if process in family and name == b"java"):
        # The end of a first thread is for its parent to hear.
        yield from (each for each, _, state, _ in states(Path(f"/proc/{jvm}/task")) if state == b"R" and each != jvm)


def hold(thread: int, seconds: float) -> None:
    if ptrace(SEIZE, thread, 0, 0) != 0:
        return
    ptrace(INTERRUPT, thread, 0, 0)
    status = os.waitpid(thread, ANY_THREAD)[1]
    if os.WIFSTOPPED(status):
        time.sleep(seconds)
        # It may have stopped for a signal of its own, which it must still get.
        ptrace(DETACH, thread, 0, 0 if status >> 16 else os.WSTOPSIG(status))


def main() -> int:
    parser = argparse.ArgumentParser("python3 -m checks.stall", description=__doc__)
    parser.add_argument("--chance", type=float, default=0.2, help="that a look holds up a thread that runs")
    parser.add_argument("--longest", type=float, default=0.4, help="seconds for which it does, at most")
    parser.add_argument("command", nargs=argparse.PARSER)
    arguments = parser.parse_args()
    with subprocess.Popen(arguments.command) as command:
        while command.poll() is None:
            for thread in running_threads(command.pid):
                if random.random() < arguments.chance:
                    threading.Thread(target=hold, args=(thread, random.uniform(0, arguments.longest))).start()
            time.sleep(LOOK_S)
    return command.returncode


sys.exit(main())
