import signal
import subprocess
import time

from rig import HERE, Clients, Rig, case, could_not_run, fingerprint, free_port

PAIRS = (0, 1), (0, 2), (1, 0), (2, 0)


def drops(title, launcher):
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    assert digest in c("fetch", "pay", digest, 30_000, at=[0])
    present = r.cli
    r.kill(0, how=signal.SIGTERM)
    r.cli = launcher or present
    r.restart(0)
    r.cli = present
    time.sleep(13)
    for pair in PAIRS:
        r.routes[pair].point_at(free_port())
    time.sleep(0.2)
    used = time.time()
    c("watch", "instance", "pay", at=[0])
    time.sleep(3)
    c("unwatch", "instance")
    r.wipe(0)
    for a, b in PAIRS:
        r.routes[a, b].point_at(r.ports[b])
    r.start(0)
    r.ready(*r.members)
    time.sleep(2)
    age = int(time.time() - used)
    retire = r.admin("retire", "--unused-for", f"{age + 8}s")
    print(f"{title}: used {age} s ago; expected --unused-for {age + 8}s to keep it")
    print(f"  got {retire.returncode}: {retire.stdout}{retire.stderr}".rstrip())
    assert retire.returncode == 0
    c.close(), r.close()
    return f"retired {fingerprint('pay')}" in retire.stdout


def main():
    earlier = subprocess.check_output([HERE.parent / "release", "5a990681"], text=True).strip()
    if drops("control, the node was only restarted", None):
        could_not_run("the control failed")
    return drops("the node was rolled back", earlier)


case(main)
