"""drive.py NODE COMMAND...: the statement is due 3 s after the job has given up, or once its process has ended."""
import contextlib
import os
import signal
import subprocess
import sys

node = int(sys.argv[1])
for name in ("due", "committed"):
    with contextlib.suppress(OSError):
        os.remove(name)
job = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert job.stdout.readline().startswith("ready")
os.kill(node, signal.SIGSTOP)
try:
    job.stdin.close()
    print(job.stdout.readline(), end="")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(3)
    open("due", "w").close()
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(1)
finally:
    os.kill(node, signal.SIGCONT)
print(f"exit {job.wait()}")
print("committed" if os.path.exists("committed") else "not committed")
