import signal
import sys
import time

from fleet import Fleet, until
from rig import broken

f = Fleet(sys.argv[1], beside_agent=False)
f.rig.up()


def entries():
    return sum(build["entries"] for build in f.rig.status()["builds"])


def replacements(cohort, restarts):
    """Two instances are killed as soon as their seeder has saved some code. Two more instances start later."""
    a, b, c, d = (cohort + letter for letter in "abcd")
    before = entries()
    f.send("buy")
    for name in a, b:
        f.start(name, "--auto-seed", "--cohort", cohort)
    if not until(lambda: f.seeders(a, b) and entries() > before + 8, 60):
        broken("neither of the first two instances seeds: " + f.rig.log(a))
    for name in a, b:
        f.kill(name)
        if "has saved the code" in f.rig.log(name):
            broken("a seeder had finished")
    for node in range(3 * restarts):
        f.rig.stop(node, signal.SIGTERM)
        f.rig.start(node)
        if not f.rig.ready():
            broken("a node did not come back")
    time.sleep(6)
    f.send("sell")
    for name in c, d:
        f.start(name, "--auto-seed", "--cohort", cohort)
    chosen = until(lambda: f.seeders(c, d), 45)
    print(f"== {cohort}: the seeder is killed unfinished, and the nodes", "restart in turn" if restarts else "run on")
    print("expected: one of the next two instances takes their place within 45 s")
    print(f"got:      {len(chosen)} did", flush=True)
    for name in c, d:
        f.kill(name)
    return chosen


if not replacements("control", False):
    broken("seeders are not replaced without a restart either")
sys.exit(0 if replacements("trigger", True) else 1)
