"""drive.py NODE COMMAND...: makes the file "due" 3 s after the job's exit, or once its process has ended."""
import contextlib
import os
import signal
import subprocess
import sys

node = int(sys.argv[1])
with contextlib.suppress(OSError):
    os.remove("due")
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
print(job.stdout.read() + f"exit {job.wait()}")
