import os
import subprocess
import time
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run

CONTROL, OPENING, SCRUBBING = 0, 1, 2


def main():
    source = Path(__file__).with_name("hang.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    r = Rig(3, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "pay", 400, 200_000) == ["400"]
    (digest,) = c("publish", "pay", "r", 1, 100)
    for slot in r.members:
        assert digest in c("fetch", "pay", digest, 30_000, at=[slot])
    c.close()
    r.kill(*r.members)
    for slot, thread in (CONTROL, "none"), (OPENING, "java"), (SCRUBBING, "upkeep"):
        os.environ |= {"HANGING_THREAD": thread, "HAS_HUNG": str(WORK / f"hung{slot}")}
        r.start(slot)

    def wait_for(condition):
        deadline = time.time() + 100
        while not (holds := all(map(condition, (OPENING, SCRUBBING)))) and time.time() < deadline:
            time.sleep(0.2)
        return holds

    if not wait_for(lambda slot: (WORK / f"hung{slot}").exists()):
        could_not_run("a read did not hang")
    wait_for(lambda slot: r.nodes[slot].poll() is not None)
    if r.nodes[CONTROL].poll() is not None:
        could_not_run("the control, whose reads are only slow, has ended:", r.log(CONTROL))
    for slot, title in (OPENING, "at the start"), (SCRUBBING, "in the scrubber"):
        print(f"a read hangs {title}: expected status 1; got {r.nodes[slot].poll()}")
        print("  its log ends with:", r.log(slot).splitlines()[-1])
    return any(r.nodes[slot].poll() != 1 for slot in (OPENING, SCRUBBING))


case(main)
