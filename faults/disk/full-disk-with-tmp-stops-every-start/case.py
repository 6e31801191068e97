import atexit
import os
import shutil
import subprocess
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1])
disk = r.work + "/disk"
os.mkdir(disk)
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900M", "tmpfs", disk]).returncode:
    broken("cannot mount a tmpfs")
atexit.register(subprocess.run, ["umount", "-l", disk])
for folder in disk + "/data", disk + "/tmp", r.work + "/tmp":
    os.mkdir(folder)
os.symlink(disk + "/data", r.data(0))


def restart_on_full_disk(temporary):
    """Another program fills the disk but for 4 MiB. A supervisor tries three starts."""
    r.stop(0)
    size = shutil.disk_usage(disk).used + (4 << 20)
    subprocess.run(["mount", "-o", "remount,size=%d" % size, disk], check=True)
    print("ballast: %d MiB" % (os.path.getsize(r.data(0) + "/ballast") >> 20))
    for _ in range(3):
        r.start(0, FLEETWARM_JAVA_OPTS="-Djava.io.tmpdir=" + temporary)
        until(lambda: r.nodes[0].poll() is not None or r.get(0, "/ready")[0] == 200, 30)
        if r.nodes[0].poll() is None:
            return r.ready(seconds=20) or print([r.get(i, "/ready") for i in range(3)], r.log("node0"))
        print("the node exits with", r.nodes[0].returncode)
    print("\n".join(r.log("node0").splitlines()[-12:]))
    return False


def retire(name):
    code, said = r.run("retire", name)
    print("retire gives %d: %s" % (code, said))
    return code == 0


r.up()
for name, megabytes in ("control", 1), ("old", 60):
    r.fill(name, megabytes) == 50 * megabytes or broken("not all was saved")
until(lambda: len({node["stored_bytes"] for node in r.status()["nodes"]}) == 1, 20) or broken("a node lags")
until(lambda: os.path.getsize(r.data(0) + "/ballast") >= 50 << 20, 20) or broken("there is no ballast")

print("== control: the temporary folder is on another disk")
restart_on_full_disk(r.work + "/tmp") and retire("control") or broken("the control failed")
time.sleep(2)
print("== the temporary folder is on the data's disk, as on a machine with one partition")
print("expected: the node restarts, and takes a retire")
started = restart_on_full_disk(disk + "/tmp")
sys.exit(int(not (retire("old") and started)))
