import json
import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()


def instances(*name):
    return sum(build["instances"] for build in json.loads(r.run("status", "--json", *name)[1])["running"])


def counts_both(title, name, other_collector, timeout):
    until(lambda: r.seed(1, name) and r.names().get(name), 60) or broken("the seeder saved nothing")
    first, *rest = r.build(1)
    pair = [
        r.spawn(name, "java", "--name", name, "--", each, *rest, "600000", "slow") for each in (first, other_collector)
    ]
    until(lambda: instances() == 2, 120, 0.5) or broken("the instances do not follow: " + r.log(name))
    until(lambda: instances(name) == 2, 60, 0.5)  # A cold one tells its name in a later poll.
    shown = instances(name)
    status, said = r.run("revoke", name, "--expect", "2", "--timeout", timeout)
    print(f"== {title}\nexpected: 'status {name}' shows 2 instances, and 'revoke --expect 2' gives 0")
    print(f"got:      it shows {shown}, and revoke gives {status}: {said.splitlines()[-1]}")
    for each in pair:
        each.kill()
    until(lambda: not instances(), 60, 0.5)
    return shown == 2 and status == 0


counts_both("control: both have the seeder's collector", "shop-1.0", "-XX:+UseSerialGC", "120s") or broken(
    "the control failed"
)
sys.exit(int(not counts_both("one has another collector", "pay-1.0", "-XX:+UseG1GC", "120s")))
