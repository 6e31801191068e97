import os
import subprocess
import time

from rig import HERE, WORK, Clients, Rig, case, could_not_run

HOLD = WORK / "hold"


def tables(r, slot):
    return set(r.data(slot).glob("store/*.sst"))


def wait_for(what, is_true):
    deadline = time.time() + 180
    while not is_true():
        if time.time() > deadline:
            could_not_run("waited for", what)
        time.sleep(0.1)


def loses(title, is_writing):
    r = Rig(3, disks=True)
    c = Clients(r, "256m")
    (digest,) = c("publish", "pay", "r", 1, 100, 60_000)
    r.kill(*r.members)
    r.restart(*r.members)  # Its holders now have it in a table.
    r.settle(*r.members)
    if is_writing:
        before = [tables(r, slot) for slot in r.members]
        HOLD.touch()
        assert c("fill", "bulk", 40, 1_000_000) == ["40"]
        wait_for("new tables", lambda: all(tables(r, slot) - before[slot] for slot in r.members))
    for slot in r.members:
        for table in tables(r, slot):
            table.unlink()
    HOLD.unlink(missing_ok=True)
    wait_for("nodes that notice", lambda: not any(r.is_ready(slot) for slot in r.members))
    r.settle(*r.members)

    def is_lost():
        r.supervise()
        return any("waiting for an operator" in r.get(slot, "/ready")[1] for slot in r.members)

    for slot in r.members:
        r.kill(slot)
        r.start(slot)
        wait_for("a restart", lambda: is_lost() or r.is_ready(slot, confirmed=True))
    kept = not is_lost() and digest in c("fetch", "pay", digest, 60_000)
    print(f"{title}: expected the entry kept; got {kept}")
    print(*(line for slot in r.members for line in r.log(slot).splitlines() if "stopping" in line), sep="\n")
    c.close(), r.close()
    return not kept


def main():
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", HERE / "hold.c"], check=True)
    os.environ["HOLD"] = str(HOLD)
    if loses("control, no table is being written", False):
        could_not_run("the control failed")
    return loses("one is", True)


case(main)
