import contextlib
import os
import time
from pathlib import Path

from rig import Clients, Rig, case, could_not_run


def damage_packs(pid):
    """Their files have no names. Returns how many there were."""
    count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link).endswith("/pack (deleted)"):
                with open(link, "r+b") as file:
                    middle = os.fstat(file.fileno()).st_size // 2
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)
                count += 1
    return count


def entries_of_a_start(c, name):
    c("watch", name, "pay")
    c("booted", name, 40_000)
    count = int(c("count", name)[0])
    c("unwatch", name)
    print(f"{name} the damage: expected 20 entries, got {count}")
    return count


def main():
    r = Rig(1)
    c = Clients(r, "128m")
    assert len(c("publish", "pay", "*", 20, 20_000)) == 20
    if entries_of_a_start(c, "before") != 20:
        could_not_run("the control failed")
    time.sleep(3)
    if not damage_packs(r.nodes[0].pid):
        could_not_run("the node has no pack")
    return entries_of_a_start(c, "after") != 20


case(main)
