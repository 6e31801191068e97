import signal
import time

from rig import Clients, Rig, case, could_not_run


def trial(r, publisher, follower, build, seeded, pause):
    if seeded:  # One variant, which ten instances have installed.
        publisher("publish", build, "hot", 1, 100)
        publisher("report", build, "hot", 10)
        time.sleep(1.5)
    follower("watch", build, build)
    assert follower("booted", build, 10_000) == ["true"]
    if pause:
        follower.process.send_signal(signal.SIGSTOP)
    time.sleep(1)  # Its last poll has been answered.
    digests = publisher("publish", build, "hot", 6, 100)
    assert len(digests) == 6
    time.sleep(3)
    follower.process.send_signal(signal.SIGCONT)
    time.sleep(1)
    later = publisher("publish", build, "other", 1, 100)
    time.sleep(4)
    got = int(follower("count", build)[0]) - seeded - len(later)
    print(
        f"{'paused for 4 s' if pause else 'control, not paused'}, booted on {'a pack' if seeded else 'an empty build'}:",
        f"expected 6 new variants, got {got}",
    )
    return got


def main():
    r = Rig(3)
    publisher, follower = Clients(r, "128m"), Clients(r, "128m")
    if [trial(r, publisher, follower, f"control{seeded}", seeded, False) for seeded in (0, 1)] != [6, 6]:
        could_not_run("the control failed")
    return [trial(r, publisher, follower, f"paused{seeded}", seeded, True) for seeded in (0, 1)] != [6, 6]


case(main)
