import os
import subprocess
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run

CUT = WORK / "cut"


def loses(title, cuts):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    saved = c("publish", "pay", "early", 1, 100, 30_000)
    if cuts:
        CUT.touch()
    saved += c("publish", "pay", "r", 1, 100, 30_000)
    if CUT.exists():
        could_not_run("the log was not cut")
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected 2 saved, 0 lost; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost) or len(saved) != 2


def main():
    source = Path(__file__).with_name("cut.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    os.environ["CUT"] = str(CUT)
    if loses("control, no cut", False):
        could_not_run("the control failed")
    return loses("the log is cut just before a write", True)


case(main)
