import errno
import time

from rig import Clients, Rig, case, could_not_run


def main():
    r = Rig(3, disks=True)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    assert digest in c("fetch", "pay", digest, 30_000, at=[0])
    r.kill(0)
    r.restart(0)  # A start writes the log out as a table.
    r.kill(0)
    aside = r.data(0) / "damaged"

    r.disk(0, read_errno=errno.EIO)
    r.start(0)
    status = r.nodes[0].wait(90)
    print(f"control, no read works: expected status 1 and the store left alone; got {status}, {not aside.exists()}")
    if status != 1 or aside.exists():
        could_not_run("the control failed")

    r.disk(0, read_errno=errno.EIO, inode=next((r.data(0) / "store").glob("*.sst")).stat().st_ino)
    starts, deadline = 0, time.time() + 120
    while not r.is_ready(0, confirmed=True) and starts < 4 and time.time() < deadline:
        starts += r.supervise()
        time.sleep(0.1)
    whole = r.is_ready(0) and digest in c("fetch", "pay", digest, 30_000, at=[0])
    print(f"one table is unreadable: expected it set aside, and the entry back; got {aside.exists()}, {whole}")
    return not (whole and aside.exists())


case(main)
