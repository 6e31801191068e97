import signal
import threading
import time

from rig import Clients, Rig, case, could_not_run


def starve(r, done):
    """Each second one node runs for 20 ms, as on an overloaded machine."""
    while not done.is_set():
        for slot in r.members:
            time.sleep(1)
            r.send(signal.SIGCONT, slot)
            time.sleep(0.02)
            r.send(signal.SIGSTOP, slot)
    r.send(signal.SIGCONT, *r.members)


def main():
    r = Rig(3)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)

    def is_late(title):
        _, ms, *found = c("fetch", "pay", digest, 30_000)
        print(f"{title}: expected the entry within 2000 ms, got {found} after {ms}")
        assert found == [digest]
        return int(ms) > 2000

    if is_late("control"):
        could_not_run("the control was late")
    r.send(signal.SIGSTOP, *r.members)
    threading.Thread(target=starve, args=[r, done := threading.Event()], daemon=True).start()
    threading.Timer(5, done.set).start()
    return is_late("starved for 5 s")


case(main)
