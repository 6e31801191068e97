import signal
import time

from rig import Clients, Rig, case, could_not_run, fingerprint, free_port


def drops(r, c, build, is_replaced):
    (digest,) = c("publish", build, "r", 1, 100)
    assert digest in c("fetch", build, digest, 30_000, at=[0])
    time.sleep(13)
    r.kill(0, how=signal.SIGTERM)
    pairs = (0, 1), (0, 2), (1, 0), (2, 0)
    for pair in pairs:
        r.routes[pair].point_at(free_port())
    r.start(0)
    while r.get(0, "/live")[0] != 200:
        assert 0 in r.running()
        time.sleep(0.1)
    began = time.time()
    c("watch", "instance", build, at=[0])
    time.sleep(5)
    c("unwatch", "instance")
    if is_replaced:
        r.wipe(0)
        r.start(0)
    for a, b in pairs:
        r.routes[a, b].point_at(r.ports[b])
    r.ready(*r.members)
    retire = r.admin("retire", "--unused-for", f"{int(time.time() - began) + 6}s")
    print(f"  expected {build} to stay; got {retire.returncode}: {retire.stdout}{retire.stderr}".rstrip())
    return f"retired {fingerprint(build)}" in retire.stdout


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    print("control: the node comes back")
    if drops(r, c, "shop", False):
        could_not_run("the control failed")
    print("the node is replaced")
    return drops(r, c, "pay", True)


case(main)
