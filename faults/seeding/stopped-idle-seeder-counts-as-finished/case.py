import signal
import sys
import time

from depot import Depot
from rig import Rig, broken, until

rig = Rig(sys.argv[1])
depot = Depot(rig)
rig.up()


def replacements(cohort, sign):
    """Two seeders boot and get no request. Both are stopped, and two more instances start and get traffic."""
    a, b, c, d = (cohort + letter for letter in "abcd")
    depot.send("")
    for name in a, b:
        depot.start(name, "--cohort", cohort)
    if not until(lambda: len(depot.seeders(a, b)) == 2 and len(depot.said("up ", a, b)) == 2, 60):
        broken("the first two instances do not seed: " + rig.log(a))
    time.sleep(5)
    if depot.said("has saved the code", a, b):
        broken("a seeder has finished by itself")
    for name in a, b:
        depot.stop(name, sign)
    depot.send("buy")
    for name in c, d:
        depot.start(name, "--cohort", cohort)
    until(lambda: depot.seeders(c, d), 40)
    chosen = depot.seeders(c, d)
    installed = [depot.stop(name).get("installed_from_cache") for name in (c, d)]
    print(f"== {cohort}: two seeders that never had a request get {sign.name}")
    print("expected: one of the next two instances takes their place within 40 s")
    print(
        f"got:      {len(chosen)} did; {len(depot.said('has saved the code', a, b))} of the stopped ones said that they had finished;"
    )
    print(f"          the next two installed {installed} entries, and the traffic has 13 hot methods", flush=True)
    return chosen


if not replacements("control", signal.SIGKILL):
    broken("killed seeders are not replaced either")
sys.exit(0 if replacements("trigger", signal.SIGTERM) else 1)
