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
    assert c("fill", "old", 100, 1_000_000) == ["100"]
    r.kill(0)
    r.restart(0, seconds=180)
    r.settle(0)
    if not r.is_ready(0):
        could_not_run("the control, whose reads are only slow, is not ready:", r.log(0))
    r.kill(0)
    os.environ["BAD"] = str(bad)
    r.start(0)
    deadline = time.time() + 180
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
