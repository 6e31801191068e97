import signal
import time

from rig import Clients, Rig, case, could_not_run, fingerprint

IDLE_SECONDS = 10


def wait_for(condition):
    deadline = time.time() + 90
    while not condition():
        assert time.time() < deadline
        time.sleep(0.2)


def main():
    r = Rig(3, proxies=True, disks=True)  # The members' names then turn clients away.
    c = Clients(r, "128m")
    for build in "running", "idle":
        (digest,) = c("publish", build, "r", 1, 100)
        assert digest in c("fetch", build, digest, 30_000, at=[0])
    r.kill(0, how=signal.SIGTERM)  # A crash would keep every build.
    assert c("publish", "running", "missed", 1, 100_000)
    r.disk(0, free=4096)  # It cannot catch up.
    r.start(0)
    time.sleep(IDLE_SECONDS + 1)
    wait_for(lambda: r.get(0, "/ready")[0] == 503)

    began = time.time()
    c("watch", "instance", "running", at=[0])
    wait_for(lambda: r.metric(0, "refusals") > 0)
    print("an instance reaches only a node that says", r.get(0, "/ready"))
    retire = r.admin("retire", "--unused-for", f"{int(time.time() - began) + IDLE_SECONDS}s")
    print(f"expected its build, {fingerprint('running')}, to stay; got:\n{retire.stdout}{retire.stderr}")
    if c("booted", "instance", 1000) != ["false"]:
        could_not_run("the instance has reached a ready node")
    if f"retired {fingerprint('idle')}" not in retire.stdout:
        could_not_run("the control, a build that nobody asks for, stayed")
    return f"retired {fingerprint('running')}" in retire.stdout


case(main)
