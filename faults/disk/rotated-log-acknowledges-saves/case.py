import os
import signal

from rig import Clients, Rig, case, could_not_run


def rotate(log):
    """As logrotate's `create` does."""
    log.rename(f"{log}.1")
    log.touch()


def loses(title, fault):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "128m")
    assert c("publish", "pay", "early", 1, 100)
    r.send(signal.SIGSTOP, 0)  # So that the node does not act between a fault's steps.
    for log in list((r.data(0) / "store").glob("*.log")):
        fault(log)
    r.send(signal.SIGCONT, 0)
    saved = c("publish", "pay", "r", 1, 100)
    r.kill(0)
    r.start(0, flags=["--accept-loss"])
    r.ready(0)
    lost = [digest for digest in saved if digest not in c("fetch", "pay", digest, 30_000)]
    print(f"{title}: expected no save that a restart loses; got {len(saved)} saved, {len(lost)} lost")
    c.close(), r.close()
    return bool(lost) or not saved


def main():
    if loses("control, no fault", lambda file: None):
        could_not_run("the control failed")
    rotated = loses("*.log is renamed and made anew", rotate)
    return loses("*.log is truncated", lambda log: os.truncate(log, 0)) or rotated


case(main)
