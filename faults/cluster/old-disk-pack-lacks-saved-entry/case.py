import time

from rig import Clients, Rig, case, could_not_run


def pack(c, name, *digests):
    """Which of these entries a pack has, and whether it says that it is partial. Its cohort is new."""
    c("watch", name, "pay", name)
    assert c("booted", name, 60_000) == ["true"]
    return [delay != "never" for delay in c("delays", name, 0, *digests)], is_partial(c, name)


def is_partial(c, name):
    return "partial=true" in " ".join(c("counters", name))


def trial(set_back):
    r = Rig(3)
    c = Clients(r, "128m")
    (early,) = c("publish", "pay", "early", 1, 100)
    for slot in r.members:
        assert early in c("fetch", "pay", early, 30_000, at=[slot])
    r.kill(2)
    r.back_up(1)
    (saved,) = c("publish", "pay", "r", 1, 100)
    before = pack(c, "before", early, saved)
    r.kill(0, 1)
    if set_back:
        r.restore(1, in_place=True)
    r.start(1, 2)
    r.ready(1, 2, confirmed=False)
    got, partial = pack(c, "after", early, saved)
    r.restart(0)
    comes = "never" not in c("delays", "after", 60_000, early, saved)
    deadline = time.time() + 60
    while is_partial(c, "after") and time.time() < deadline:
        time.sleep(0.1)
    ends_whole = comes and not is_partial(c, "after")
    print("an old disk:" if set_back else "control, a power cut:", "whether the pack has an early and a later entry")
    print(f"  before, expected both and not partial; got {before}")
    print(f"  after, expected both, or the first and partial; got {got, partial}")
    print(f"  once the holder is back, expected both and not partial; got {ends_whole}")
    c.close(), r.close()
    is_honest = got == [True, True] or (set_back and got[0] and partial)
    return not (before == ([True, True], False) and is_honest and ends_whole)


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
