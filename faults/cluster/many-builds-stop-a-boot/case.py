import signal
import time

from rig import Clients, Rig, case, could_not_run

ENTRIES, OTHERS = 15_000, 400


def boots(r, c, others, builds):
    """Boots one instance, which pauses for a second in its pack, beside idle followers of other builds."""
    r.kill(0)
    r.restart(0)
    for i in range(OTHERS):
        others("watch", i, f"other{i % builds}")
    time.sleep(2)
    c("watch", "instance", "pay")
    end = time.time() + 90
    while int(c("count", "instance")[0]) < ENTRIES // 3 and time.time() < end:
        time.sleep(0.01)
    c.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    c.process.send_signal(signal.SIGCONT)
    (booted,), (count,) = c("booted", "instance", 90_000), c("count", "instance")
    print(f"  booted: {booted}, with {count} of {ENTRIES} entries; /ready: {r.get(0, '/ready')}")
    c("unwatch", "instance")
    for i in range(OTHERS):
        others("unwatch", i)
    return booted == "true"


def main():
    r = Rig(1)
    c, others = Clients(r, "1g"), Clients(r, "1g")
    assert c("fill", "pay", ENTRIES, 3000, 20) == [str(ENTRIES)]
    print(f"control, beside {OTHERS} followers of 200 other builds:")
    if not boots(r, c, others, 200):
        could_not_run("the control failed")
    print(f"beside {OTHERS} followers of {OTHERS} other builds; expected: the same")
    return not boots(r, c, others, OTHERS)


case(main)
