import time

from rig import Clients, FAR, NEAR, Rig, case, could_not_run, fingerprint


def trial(r, c, build, cut):
    c("publish", build, "*", 20, 100)
    time.sleep(1)
    r.shape([2], [0, 1], cut=cut)
    r.shape([2], [NEAR], cut=cut)
    assert r.admin("retire", fingerprint(build)).returncode == 0
    time.sleep(4)
    c("watch", build, build, group=FAR, at=[2])
    c("booted", build, 4000)
    got = int(c("count", build)[0])
    print(
        "node 2 cut off:" if cut else "control:",
        f"expected 0 retired entries in a boot there, got {got};",
        r.get(2, "/ready"),
    )
    return got


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return could_not_run("the control failed") if trial(r, c, "a", False) else trial(r, c, "b", True)


case(main)
