import errno
import time

from rig import Clients, Rig, case, could_not_run


def trial(r, c, digest, pattern):
    """Starts node 0, up to three times, with a bad sector in one file. Returns whether it has the entry again."""
    r.kill(0)
    file = next((r.data(0) / "store").glob(pattern))
    with open(file):  # So that no new file gets its inode.
        r.disk(0, read_errno=errno.EIO, inode=file.stat().st_ino)
        r.start(0)
        failures, deadline = 0, time.time() + 120
        while not r.is_ready(0, confirmed=True) and failures < 3 and time.time() < deadline:
            failures += r.supervise()
            time.sleep(0.1)
        whole = r.is_ready(0) and digest in c("fetch", "pay", digest, 30_000, at=[0])
    print(f"  expected: it serves the entry; got: {whole}, after {failures} failed starts")
    print("  its log ends with:", r.log(0).splitlines()[-1])
    return whole


def main():
    r = Rig(3, disks=True)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    assert digest in c("fetch", "pay", digest, 30_000, at=[0])
    r.kill(0)
    r.restart(0)  # A start writes the log out as a table.
    print("control, a table is unreadable:")
    if not trial(r, c, digest, "*.sst"):
        could_not_run("the control failed")
    print("last-commit is unreadable:")
    return not trial(r, c, digest, "last-commit")


case(main)
