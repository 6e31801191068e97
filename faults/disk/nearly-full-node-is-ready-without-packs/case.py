import atexit
import os
import shutil
import subprocess
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
disk = r.data(0)
os.mkdir(disk)
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=800M", "tmpfs", disk]).returncode:
    broken("cannot mount a tmpfs")
atexit.register(subprocess.run, ["umount", "-l", disk])
r.up()
r.seed(1, "v1")


def start_with_free(megabytes):
    """Another program fills the disk. After a restart the node must build the pack of 100 kB again."""
    r.stop(0)
    size = shutil.disk_usage(disk).used + (megabytes << 20)
    subprocess.run(["mount", "-o", "remount,size=%d" % size, disk], check=True)
    r.start(0)
    r.ready(seconds=20)
    stats, ready = r.instance(1, 4000), r.get(0, "/ready")
    print(
        "%d MiB free: /ready says %s, and an instance has warm=%d: %s"
        % (megabytes, ready, stats["warm"], stats["said"])
    )
    return ready[0] == 200, stats["warm"] == 1


print("== control")
start_with_free(100) == (True, True) or broken("the control failed")
print("== expected: the instance gets its pack, or /ready is not 200")
sys.exit(int(start_with_free(20) == (True, False)))
