import time

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(3, disks=True)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "*", 1, 100)

    def look(slot):
        return r.get(slot, "/ready")[0], c("ask", "pay", digest, 4000, at=[slot])[0]

    print("control, all disks well: /ready and a fetch at node 0:", control := look(0))
    if control != (200, "whole"):
        could_not_run("the control failed")
    r.disk(0, sync_ms=-1)
    c("publish", "pay", "*", 1, 100)
    time.sleep(25)  # The promise allows 20 s at most.
    seen, other = [look(0) for _ in range(3)], look(1)
    print("control, node 1 in the same minute:", other)
    if other != (200, "whole"):
        could_not_run("the control failed")
    print("25 to 37 s after node 0's fsync began to hang")
    print("expected: /ready is not 200, or the fetch is answered")
    print("got:     ", seen)
    print(r.admin("status").stdout.split("\n\n")[0])
    return all(status == 200 and fetch not in ("whole", "cut") for status, fetch in seen)


case(main)
