import os
import signal
import subprocess

from rig import HERE, WORK, Clients, Rig, case, could_not_run

HOLD = WORK / "hold"


def rotate(log):
    """As logrotate's `create` does."""
    log.rename(f"{log}.1")
    log.touch()


def loses(title, fault):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1, disks=True)
    c = Clients(r, "256m")
    HOLD.touch()
    assert c("fill", "bulk", 200, 200_000) == ["200"]
    saved = c("publish", "pay", "early", 1, 100, 30_000)
    r.send(signal.SIGSTOP, 0)  # So that the node does not act between a fault's steps.
    logs = sorted((r.data(0) / "store").glob("*.log"))
    if len(logs) != 2:
        could_not_run("expected two logs:", logs)
    fault(logs[-1])
    HOLD.unlink()
    r.send(signal.SIGCONT, 0)
    saved += c("publish", "pay", "r", 1, 100, 30_000)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected 2 saved, 0 lost; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost) or len(saved) != 2


def main():
    source = HERE / "hold.c"
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", WORK / "disk.so", source], check=True)
    os.environ["HOLD"] = str(HOLD)
    if loses("control, no fault", lambda file: None):
        could_not_run("the control failed")
    return loses("the newer log is renamed and made anew", rotate)


case(main)
