import os
import subprocess
import time
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run


def main():
    source, bad = Path(__file__).with_name("hang.c"), WORK / "bad"
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "old", 300, 1_000_000) == ["300"]
    for build in "v1", "v2", "v3", "v4":  # A start reads the four latest builds.
        assert c("publish", build, "r", 1, 100)
    r.kill(0)
    r.restart(0)
    time.sleep(15)  # For compactions.
    if not r.is_ready(0):
        could_not_run("the control, whose reads are only slow, is not ready:", r.log(0))
    r.kill(0)
    os.environ["BAD"] = str(bad)
    r.start(0)
    deadline = time.time() + 60
    while not bad.is_symlink():
        if time.time() > deadline:
            could_not_run("no read hung")
        time.sleep(0.2)
    deadline = time.time() + 80
    while r.nodes[0].poll() is None and time.time() < deadline:
        time.sleep(0.2)
    print(f"a read hangs: expected status 1 after 60 s; got {r.nodes[0].poll()}, and /ready: {r.get(0, '/ready')}")
    print("  its log ends with:", r.log(0).splitlines()[-1])
    return r.nodes[0].poll() != 1


case(main)
