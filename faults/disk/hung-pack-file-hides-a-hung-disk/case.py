import os
import subprocess
import time
from pathlib import Path

from rig import HERE, WORK, Clients, Rig, case, could_not_run

FROZEN = WORK / "frozen"


def main():
    sources = HERE / "disk.c", Path(__file__).with_name("create.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", *sources, "-ldl"], check=True)
    os.environ["FROZEN"] = str(FROZEN)
    r = Rig(5, disks=True)
    c = Clients(r, "128m")
    assert c("publish", "pay", "r", 1, 100)
    for slot in 0, 1:
        c("watch", "first", "pay", at=[slot])
        assert c("booted", "first", 20_000) == ["true"]
        c("unwatch", "first")
    time.sleep(3)  # Until the last use is on the disks.

    FROZEN.touch()
    for slot in 0, 1:
        r.disk(slot, sync_ms=-1, write_errno=-1)
    c("watch", "new-cohort", "pay", "retail", at=[1])
    time.sleep(1)
    c("watch", "old-cohort", "pay", at=[0])
    time.sleep(1)
    r.get(1, "/metrics")
    assert c("publish", "pay", "s", 1, 100)

    began = time.time()
    while r.nodes[0].poll() is None and time.time() < began + 100:
        time.sleep(0.2)
    print(f"control, the disk hangs and an instance takes a pack that is there: status {r.nodes[0].poll()}")
    if r.nodes[0].poll() != 1:
        could_not_run("the control failed")
    time.sleep(10)
    print(f"the disk hangs and an instance needs a new pack; after {time.time() - began:.0f} s:")
    print(f"  expected: status 1; got: status {r.nodes[1].poll()}, /ready {r.get(1, '/ready')}")
    print("  its log ends with:", r.log(1).splitlines()[-1])
    return r.nodes[1].poll() != 1


case(main)
