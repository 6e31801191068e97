import signal

from rig import Clients, Rig, case, could_not_run
from rot import entries, flip


def loses(title, free_mb):
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    assert c("fill", "pay", 200, 20_000) == ["200"]
    r.disk(0, free=free_mb << 20)
    r.kill(0, how=signal.SIGTERM)
    r.restart(0)  # It writes its log out as a table.
    r.settle(0)
    r.kill(0, how=signal.SIGTERM)
    flip(r, 0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    kept = entries(r)
    print(f"{title}, {free_mb} MiB free: expected a mended table and 200 entries; got {kept}")
    c.close(), r.close()
    return kept != 200


def main():
    if loses("control", 600):
        could_not_run("the control failed")
    return loses("a fuller disk", 500)


case(main)
