import signal
import time

from rig import Clients, Rig, case, could_not_run, fingerprint


def fails(r, c, build, holds):
    assert c("publish", build, "r", 1, 100)
    for _ in range(3):
        c("holds", build, holds, 500)
        if r.nodes[0].poll() is None:
            r.send(signal.SIGSTOP, 0)  # Those that are open end together.
            time.sleep(5)
            r.send(signal.SIGCONT, 0)
            time.sleep(1)
    done = r.admin("retire", fingerprint(build))
    print(f"{holds} holds: expected a running node that retires the build")
    print(f"  got the node's exit {r.nodes[0].poll()}, and {done.returncode}: {done.stdout}{done.stderr}".rstrip())
    return done.returncode != 0


def main():
    r = Rig(1)
    c = Clients(r, "256m", main="Floods")
    if fails(r, c, "shop", 10):
        could_not_run("the control failed")
    return fails(r, c, "pay", 10_000)


case(main)
