from rig import Clients, Rig, case, could_not_run


def pack(c, build, *digests):
    """Which of these entries a pack has. No node has yet built one for the cohort."""
    c("watch", build, build, "new-cohort")
    assert c("booted", build, 60_000) == ["true"]
    return [delay != "never" for delay in c("delays", build, 0, *digests)]


def trial(set_back):
    r = Rig(3)
    c = Clients(r, "128m")
    (early,) = c("publish", "pay", "early", 1, 100)
    for slot in r.members:
        assert early in c("fetch", "pay", early, 30_000, at=[slot])
    r.kill(2)
    r.back_up(1)
    (saved,) = c("publish", "pay", "r", 1, 100)
    r.kill(0, 1)
    if set_back:
        r.restore(1, in_place=True)
    r.start(1, 2)
    r.ready(1, 2, confirmed=False)
    got = pack(c, "pay", early, saved)
    print("an old disk:" if set_back else "control, a power cut:", "whether the pack has an early and a later entry")
    print(f"  expected [True, True], got {got}")
    c.close(), r.close()
    return got != [True, True]


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
