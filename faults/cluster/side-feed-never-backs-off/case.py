import re
import time

from rig import NEAR, Clients, Rig, case, could_not_run

SECONDS = 10


def requests(c, build):
    return int(re.search(r"requests=(\d+)", " ".join(c("counters", build)))[1])


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "256m")
    builds = {"small": 150, "large": 400}
    for build, entries in builds.items():
        assert c("fill", build, entries, 20_000) == [str(entries)]
        c("watch", build, build, at=[0])
        assert c("booted", build, 30_000) == ["true"]
        c("unwatch", build)
    r.kill(*r.members)
    r.restart(0, 1, confirmed=False)  # They give packs and refuse polls, so a side feed goes on.
    r.shape([0, 1], [NEAR], both=False, rate=4_000_000)
    for build in builds:
        c("watch", build, build)
        assert c("booted", build, 60_000) == ["true"], "the survivors gave no pack"
    r.kill(0, 1)
    time.sleep(8)  # The pauses have doubled up to their limit.
    before = {build: requests(c, build) for build in builds}
    time.sleep(SECONDS)
    small, large = ((requests(c, build) - before[build]) / SECONDS for build in builds)
    print("the survivors have died too; expected pauses of up to 1.6 s, and so under 4 requests a second")
    print(f"control, after a pack of 3 MB: {small} requests a second")
    print(f"after a pack of 8 MB: {large} requests a second")
    return could_not_run("the control asked too often") if small >= 4 else large > 8


case(main)
