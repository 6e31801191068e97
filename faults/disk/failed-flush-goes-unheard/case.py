import contextlib
import os
import subprocess
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run


def exits(title, suffix):
    os.environ.update(FAILING_SUFFIX=suffix, FAILURES=str(failures := WORK / f"failures{suffix}.txt"))
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "bulk", 20, 1_000_000) == ["20"]
    failures.touch()
    for _ in range(20):  # Until the store writes its first table.
        if not failures.stat().st_size:
            c("publish", "bulk", "*", 4, 1_000_000, 4_000)
    assert failures.stat().st_size, "no sync has failed"
    with contextlib.suppress(subprocess.TimeoutExpired):
        r.nodes[0].wait(15)
    status, saved = r.nodes[0].poll(), len(c("publish", "pay", "r", 1, 100, 2_000))
    print(f"{title}: expected exit 1 and no save after {failures.stat().st_size} failed syncs")
    print(f"  got exit {status}, {saved} saved, /ready {r.get(0, '/ready')[0]}")
    print(
        *sorted({"  " + line[:160] for line in r.log(0).splitlines() if "Exception" in line or "stopping" in line})[:2],
        sep="\n",
    )
    c.close(), r.close()
    return status == 1


def main():
    source = Path(__file__).with_name("sync.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    if not exits("control, the log's sync fails", ".log"):
        could_not_run("the control failed")
    return not exits("a table's sync fails", ".sst")


case(main)
