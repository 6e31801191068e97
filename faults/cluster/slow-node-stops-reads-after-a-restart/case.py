import contextlib
import signal
import time

from rig import Clients, Rig, case, could_not_run


def look(r, c, digest, title):
    fetches = [c("fetch", "pay", digest, 5000, at=[0, 1])[:2] for _ in range(4)]
    print(f"{title}\n  expected 4 fetches within 2000 ms, got {[' '.join(f) + ' ms' for f in fetches]}")
    print("  /ready of nodes 0 and 1:", [r.get(slot, "/ready")[1].strip()[:24] for slot in (0, 1)])
    return any(outcome == "failed" or int(ms) > 2000 for outcome, ms in fetches)


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "256m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    r.shape([2], [0, 1], both=False, rate=20_000)
    assert c("fill", "next", 60_000, 50) == ["60000"]  # Other builds are seeded meanwhile.
    time.sleep(2)
    if look(r, c, digest, "control: node 2 sends 20 kB/s to its peers"):
        could_not_run("the control failed")
    r.kill(0, how=signal.SIGTERM)
    r.start(0)
    with contextlib.suppress(TimeoutError):
        r.ready(0, seconds=15, confirmed=False)
    time.sleep(14)
    wrong = look(r, c, digest, "the same, after node 0 was restarted")
    r.kill(2)
    r.heal()
    time.sleep(4)
    if look(r, c, digest, "control: node 2 is then killed"):
        could_not_run("the control failed")
    return wrong


case(main)
