import time

from rig import Clients, Rig, case, could_not_run


def trial(r, c, build, megabytes):
    assert c("fill", build, 50 * megabytes, 20_000) == [str(50 * megabytes)]
    c("watch", build, build, "new-cohort")  # No node has its pack yet.
    time.sleep(0.5)
    (digest,) = c("publish", build, "new", 1, 100)
    (delay,) = c("delays", build, 60_000, digest)
    c("unwatch", build)
    print(f"a build of {megabytes} MB: expected the entry within 2000 ms of its save, got {delay}")
    return delay == "never" or int(delay) > 2000


def main():
    r = Rig(3)
    c = Clients(r, "768m")
    late = [trial(r, c, build, size) for build, size in [("before", 1), ("large", 200), ("after", 1)]]
    return could_not_run("a control was late") if late[0] or late[2] else late[1]


case(main)
