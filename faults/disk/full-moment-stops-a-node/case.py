import os
import subprocess
from pathlib import Path

from rig import WORK, Clients, Rig, case
from rot import entries


def main():
    source = Path(__file__).with_name("full.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    os.environ.update(FULL_ONCE=str(trigger := WORK / "full"))
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "bulk", 20, 1_000_000) == ["20"]
    saved = 20
    trigger.touch()
    while trigger.exists():  # Until the store writes its first table.
        saved += len(c("publish", "bulk", "*", 1, 1_000_000, 20_000))
        assert saved < 200, "no write has failed"
    r.settle(0)
    tables = len(list(r.data(0).glob("store/*.sst")))
    print(f"expected a running node that has written its table; got exit {r.nodes[0].poll()}, {tables} tables")
    if r.nodes[0].poll() is not None or not tables:
        return True
    r.kill(0)
    r.restart(0)
    print(f"after a restart: expected {saved} entries, got {entries(r)}")
    return entries(r) != saved


case(main)
