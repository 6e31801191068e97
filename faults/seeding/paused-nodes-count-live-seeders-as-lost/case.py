import signal
import sys
import time

from fleet import Fleet, until
from rig import broken

f = Fleet(sys.argv[1], beside_agent=False)
f.rig.up()


def replaced(cohort, pauses):
    """Two seeders wait for traffic, always in touch with a majority. Then one is killed, and a new instance starts."""
    a, b, c = (cohort + letter for letter in "abc")
    for name in a, b:
        f.start(name, "--auto-seed", "--cohort", cohort)
    if not until(lambda: len(f.seeders(a, b)) == 2, 60):
        broken("the first two instances do not seed: " + f.rig.log(a))
    time.sleep(4)
    for node in [0, 1, 2] * pauses:
        f.rig.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(16)
        f.rig.nodes[node].send_signal(signal.SIGCONT)
        time.sleep(2)
        if not f.rig.ready():
            broken("a node did not come back")
    time.sleep(6)
    f.kill(a)
    began = time.time()
    f.start(c, "--auto-seed", "--cohort", cohort)
    chosen = until(lambda: f.seeders(c), 200)
    took = time.time() - began
    print(f"== {cohort}: each node is paused {pauses} times, one at a time, and then the first seeder dies")
    print("expected: the new instance takes its place in 15 s, or 45 s with much slack")
    print(f"got:      {'it did' if chosen else 'it had not'} after {took:.0f} s", flush=True)
    for name in b, c:
        f.kill(name)
    return took < 45


if not replaced("control", 0):
    broken("a seeder is not replaced without pauses either")
sys.exit(0 if replaced("trigger", 3) else 1)
