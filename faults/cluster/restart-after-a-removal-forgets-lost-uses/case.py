import signal
import time

from rig import Clients, Rig, case, could_not_run, fingerprint, free_port


def drops(title, pause_seconds):
    r = Rig(5, proxies=True)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    assert digest in c("fetch", "pay", digest, 30_000, at=[4])
    time.sleep(14)
    for peer in range(4):
        r.routes[4, peer].point_at(free_port())
        r.routes[peer, 4].point_at(free_port())
    time.sleep(0.2)
    used = time.time()
    c("watch", "instance", "pay", at=[4])
    time.sleep(3)
    c("unwatch", "instance")
    r.wipe(r.members.pop())
    r.has_grown = True  # The tool calls the members by their names.
    removal = r.admin("members", "remove", r.names[4])
    assert removal.returncode == 0, removal.stderr
    time.sleep(pause_seconds)
    r.kill(*r.members, how=signal.SIGTERM)
    r.restart(*r.members)
    age = int(time.time() - used)
    retire = r.admin("retire", "--unused-for", f"{age + 8}s")
    print(f"{title}: used {age} s ago; expected --unused-for {age + 8}s to keep it")
    print(f"  got {retire.returncode}: {retire.stdout}{retire.stderr}".rstrip())
    assert retire.returncode == 0
    c.close(), r.close()
    return f"retired {fingerprint('pay')}" in retire.stdout


def main():
    if drops("control, a restart 7 s after the removal", 7):
        could_not_run("the control failed")
    return drops("a restart right after the removal", 0)


case(main)
