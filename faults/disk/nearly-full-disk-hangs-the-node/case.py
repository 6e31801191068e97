import contextlib
import shutil
import signal
import subprocess
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def trial(free_mb):
    r = Rig(3, start=False)
    r.small_disk(0, 2000)
    r.restart(*r.members)
    c = Clients(r, "256m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    c("fill", "old", 1200, 20_000)
    time.sleep(1)
    r.kill(0, how=signal.SIGTERM)
    r.restart(0)
    r.kill(0, how=signal.SIGTERM)
    size = (shutil.disk_usage(r.data(0)).used >> 20) + free_mb  # Something else takes the room.
    subprocess.run(["mount", "-o", f"remount,size={size}m", r.data(0)], check=True)
    r.start(0)
    time.sleep(6)
    r.kill(0, how=signal.SIGTERM)
    r.start(0)
    status = r.admin("retire", fingerprint("old")).returncode
    with contextlib.suppress(TimeoutError):
        r.ready(0, seconds=30)
    ended, fetch = r.nodes[0].poll(), c("ask", "pay", digest, 3000, at=[0])[0]
    print(
        f"node 0 restarted twice with {free_mb} MB free, its peers well; retire of nearly all its data: status {status}"
    )
    print("  expected: within 30 s it serves, or exits with status 1")
    print(f"  got:      exit {ended}, fetch {fetch}, /ready {r.get(0, '/ready')}, {r.free_mb(0)} MB free")
    c.close(), r.close()
    return ended is None and fetch != "whole"


case(lambda: could_not_run("the control failed") if trial(400) else trial(12))
