import sys
import time

from fleet import Fleet, until
from rig import broken

f = Fleet(sys.argv[1], beside_agent=False)
f.rig.up()


def extra_seeders(cohort, smoke_test):
    """A seeder with --seed finishes, await passes, and the rollout's first two instances start."""
    early, seeder, c, d = (cohort + letter for letter in "abcd")
    f.send("")
    if smoke_test:
        f.start(early, "--auto-seed", "--name", cohort + "-1", "--cohort", cohort)
        if not until(lambda: f.seeders(early), 60):
            broken("the early instance was not chosen: " + f.rig.log(early))
        f.kill(early)
    f.send("buy")
    f.start(seeder, "--seed", "--name", cohort + "-1", "--cohort", cohort, "--while", "sleep 20")
    status, said = f.rig.run("await", "--name", cohort + "-1", "--timeout", "150s")
    if status:
        broken("await failed: " + said)
    f.stop(seeder)
    f.send("buy slowly")
    for name in c, d:
        f.start(name, "--auto-seed", "--cohort", cohort)
    time.sleep(25)
    chosen = f.seeders(c, d)
    print(f"== {cohort}: {'one' if smoke_test else 'no'} instance with --auto-seed ran before; await says: {said}")
    print("expected: no instance of the rollout is chosen to seed")
    print(
        f"got:      {len(chosen)} of 2 were, after {[f.installs(name, 'buy') for name in (c, d)]} installs", flush=True
    )
    for name in c, d:
        f.kill(name)
    return chosen


if extra_seeders("control", False):
    broken("a finished build gets seeders in any case")
sys.exit(1 if extra_seeders("trigger", True) else 0)
