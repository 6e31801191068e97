import sys
import time

from fleet import Fleet, until
from rig import broken

COHORTS, LIMIT = "pqr", 15 + 10
f = Fleet(sys.argv[1], beside_agent=False)
f.rig.up()


def longest_vacancy(trial, age):
    """Each cohort has two seeders that wait for traffic, and a third instance. One seeder of each is killed."""
    groups = [[trial + cohort + number for number in "123"] for cohort in COHORTS]
    began = time.time()
    for names in groups:
        for name in names:
            f.start(name, "--auto-seed", "--cohort", name[:-1])
    if not until(lambda: all(len(f.seeders(*names)) == 2 for names in groups), 60):
        broken("not every cohort has two seeders")
    time.sleep(max(0, began + age - time.time()))
    spares, took = set(f.running) - set(f.seeders()), {}
    for names in groups:
        f.kill(f.seeders(*names)[0])
    began = time.time()
    while len(took) < len(spares) and time.time() < began + 150:
        time.sleep(0.2)
        for name in f.seeders(*spares):
            took.setdefault(name, round(time.time() - began))
    waits = [took.get(name, 150) for name in sorted(spares)]
    print(f"== {trial}: a seeder is killed when the instances are {age} s old")
    print(f"expected: the third instance takes its place in 15 s, or {LIMIT} s with slack")
    print(f"got:      after {waits} s", flush=True)
    for name in list(f.running):
        f.kill(name)
    return max(waits)


if longest_vacancy("control", 10) > LIMIT:
    broken("young instances are late too")
sys.exit(1 if longest_vacancy("trigger", 360) > LIMIT else 0)
