"""first.py COMMAND...: a container's first process that waits only for its own children, as a JVM or `sleep` does."""
import glob
import subprocess
import sys
import time


def count(text):
    found = 0
    for path in glob.glob("/proc/[0-9]*/stat"):
        try:
            found += text in open(path).read()
        except OSError:
            pass
    return found


for _ in range(3):
    job = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    end = time.monotonic() + 5
    while time.monotonic() < end and not count("(heap.so) S"):
        time.sleep(0.1)
    job.stdin.close()
    assert job.wait() == 0
time.sleep(1)
print(count(") Z "), "zombies")
