import errno
import time

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(1, disks=True)
    c = Clients(r, "128m")
    assert c("fill", "pay", 20, 20_000) == ["20"]
    c("watch", "before", "pay")
    if c("booted", "before", 60_000) != ["true"]:
        could_not_run("the control did not boot")
    c("unwatch", "before")
    time.sleep(2)

    r.disk(0, read_errno=errno.EIO)  # The store is small, and so is read from memory.
    c("watch", "after", "pay")
    deadline = time.time() + 30
    while r.nodes[0].poll() is None and time.time() < deadline:
        time.sleep(0.1)
    status, named = r.nodes[0].poll(), "a read of a pack failed" in r.log(0)
    print(f"expected the node to exit with 1 and name the pack; got {status}, {named}; /ready", r.get(0, "/ready"))
    return not (status == 1 and named)


case(main)
