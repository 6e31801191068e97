"""Freezes the VM's thread in a process, so that it can neither collect nor halt, and the seeder's hook."""
import ctypes
import signal
import sys
from pathlib import Path

TGKILL = 234
process = int(sys.argv[1])
threads = [
    int(name.parent.name)
    for name in Path(f"/proc/{process}/task").glob("*/comm")
    if name.exists() and name.read_text().strip() in ("VM Thread", "fleetwarm-exit")
]
assert len(threads) == 2, threads
for thread in threads:
    ctypes.CDLL(None).syscall(TGKILL, process, thread, signal.SIGRTMIN)
