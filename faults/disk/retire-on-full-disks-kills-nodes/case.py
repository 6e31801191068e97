import atexit
import os
import shutil
import subprocess
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1])
for i in range(3):
    os.mkdir(r.data(i))
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000M", "tmpfs", r.data(i)]).returncode:
        broken("cannot mount a tmpfs")
    atexit.register(subprocess.run, ["umount", "-l", r.data(i)])


def leave_free(megabytes):
    """As if another program had filled the rest of each disk."""
    for i in range(3):
        disk = os.statvfs(r.data(i))
        size = (disk.f_blocks - disk.f_bfree) * disk.f_frsize + (megabytes << 20)
        subprocess.run(["mount", "-o", "remount,size=%d" % size, r.data(i)], check=True)


def supervise(seconds):
    """Restarts nodes as the systemd unit does, and gives the number of exits."""
    exits, end = 0, time.time() + seconds
    while time.time() < end:
        time.sleep(2)
        for i in range(3):
            if r.nodes[i].poll() is not None:
                exits += 1
                r.start(i)
    return exits


r.up()
for name in "abcd":
    r.fill(name, 22) == 1100 or broken("not all was saved")
leave_free(300)
code, said = r.run("retire", "a")
if code or supervise(16):
    broken("the control failed: " + said)
print("== control, 300 MiB free: retire gave 0, and no node exited")

free = 16
leave_free(free)
if supervise(12) or not r.ready(seconds=1):
    broken("the nodes failed without a retire")
print("== control, %s MiB free and no retire: all stay ready\n%s" % (free, r.log("node0").splitlines()[-1]))
print("== retire b:", *r.run("retire", "b"))
first, later = supervise(12), supervise(12)
print("expected: the nodes stay up, and the disks gain room")
print("got:      %d exits in the first 12 s, %d in the next 12 s" % (first, later))
gained = until(lambda: all(shutil.disk_usage(r.data(i)).free >> 20 >= free + 16 for i in range(3)), 30)
print("          MiB free:", [shutil.disk_usage(r.data(i)).free >> 20 for i in range(3)])
print("\n".join(r.log("node0").splitlines()[-4:]))
print("retire c:", *r.run("retire", "c"))
sys.exit(int(first + later > 0 or not gained or not r.ready(seconds=10)))
