import os
import subprocess
import time
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run

CUT = WORK / "cut"


def loses(title, cuts):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("publish", "pay", "early", 1, 100, 30_000)
    if cuts:
        CUT.touch()
    c("fill", "other", 40, 1_000_000)  # More than the log holds, so a table is written.
    deadline = time.time() + 30
    while CUT.exists():
        if time.time() > deadline:
            could_not_run("the manifest was not cut")
        time.sleep(0.1)
    time.sleep(3)  # The node looks at its files each second.
    status = r.get(0, "/ready")[0]
    saved = c("publish", "pay", "r", 1, 100, 5_000 if cuts else 30_000)
    if not (saved or cuts):
        could_not_run("the control saved nothing")
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected no save that a restart loses; got /ready {status}, {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost)


def main():
    source = Path(__file__).with_name("cut.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    os.environ["CUT"] = str(CUT)
    if loses("control, no cut", False):
        could_not_run("the control failed")
    return loses("the manifest is cut just before a write", True)


case(main)
