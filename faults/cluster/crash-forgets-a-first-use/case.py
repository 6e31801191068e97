import time

from rig import Clients, Rig, case, could_not_run, fingerprint, free_port

PAIRS = (0, 1), (0, 2), (1, 0), (2, 0)
USED = "a", "b", "c", "d"


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    for build in *USED, "idle":
        (digest,) = c("publish", build, "r", 1, 100)
        assert digest in c("fetch", build, digest, 30_000, at=[0])
    time.sleep(20)
    began = time.time()
    for build in USED:  # Several, as the node also saves its uses once a second.
        for pair in PAIRS:
            r.routes[pair].point_at(free_port())
        time.sleep(0.3)
        c("ask", build, "r", 30_000, at=[0])
        c("sync", at=[0])
        r.kill(0)
        for a, b in PAIRS:
            r.routes[a, b].point_at(r.ports[b])
        r.restart(0)
    r.ready(*r.members)
    unused_for = f"{int(time.time() - began) + 15}s"  # Without the option, a crash keeps every build.
    said = r.admin("retire", "--dry-run", "--ignore-lost-uses", "--unused-for", unused_for).stdout
    if fingerprint("idle") not in said:
        could_not_run("the control, which nobody asked for, is not listed:", said)
    listed = [build for build in USED if fingerprint(build) in said]
    print("expected no build that was asked for to be listed; got", listed)
    return bool(listed)


case(main)
