import os
import signal
import sys
import tempfile
import time

from rig import WORK, Clients, Rig, case, could_not_run, fingerprint, free_port

IDLE_SECONDS = 12


def new_machine():
    os.environ["RUNTIME_DIRECTORY"] = tempfile.mkdtemp(dir=WORK)


def link(r, is_up):
    for a, b in (0, 1), (0, 2), (1, 0), (2, 0):
        r.routes[a, b].point_at(r.ports[b] if is_up else free_port())


def is_listed(r, c, build, is_set_back):
    (digest,) = c("publish", build, "r", 1, 100)
    assert digest in c("fetch", build, digest, 30_000, at=[0])
    r.kill(0, how=signal.SIGTERM)
    r.back_up(0)
    time.sleep(IDLE_SECONDS + 1)
    link(r, False)
    r.start(0)
    while r.get(0, "/live")[0] != 200 and r.running().get(0):
        time.sleep(0.1)
    began = time.time()
    c("ask", build, "r", 30_000, at=[0])
    c("sync", at=[0])
    r.kill(0, how=signal.SIGTERM)
    if is_set_back:
        r.restore(0, in_place=True)
    if "--reboot" in sys.argv:
        new_machine()
    r.start(0)
    link(r, True)
    r.ready(*r.members)
    seconds = int(time.time() - began) + IDLE_SECONDS
    said = r.admin("retire", "--dry-run", "--unused-for", f"{seconds}s").stdout
    print(
        f"  used {time.time() - began:.0f} s ago; expected --unused-for {seconds}s to keep {fingerprint(build)[:8]}; got {said.strip()}"
    )
    return fingerprint(build) in said


def main():
    if "--reboot" in sys.argv:
        new_machine()
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    print("control: the node keeps its disk")
    if is_listed(r, c, "shop", False):
        could_not_run("the control failed")
    print("the node goes back to the snapshot")
    return is_listed(r, c, "pay", True)


case(main)
