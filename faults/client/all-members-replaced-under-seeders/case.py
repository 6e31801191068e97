import sys

from fleet import METHODS, Fleet, until
from rig import broken

f = Fleet(sys.argv[1], nodes=6, beside_agent=False)
rig, old, new = f.rig, f.rig.addresses[:3], f.rig.addresses[3:]
rig.env["FLEETWARM_CACHE"] = ",".join(old)


def node(i, peers):
    rig.nodes[i] = rig.spawn(
        f"node{i}", "node", "--listen", rig.addresses[i], "--peers", ",".join(peers), "--data", rig.data(i)
    )


def members(*words):
    status, said = rig.run("members", *words)
    if status:
        broken(said)


for i in range(3):
    node(i, old)
rig.ready(0, 1, 2) or broken("the nodes did not get ready")
for name in "ab":
    f.start(name, "--auto-seed")
until(lambda: len(f.seeders()) == 2, 60) or broken("the first two do not seed")
# Its own compilers would be there before the cache's code.
f.start("c", "--auto-seed", jvm=("-XX:CompileThresholdScaling=100000",))
f.expect("control: the third does not seed", not until(lambda: f.seeders("c"), 6))
for i in range(3, 6):
    node(i, [*old, rig.addresses[i]])
members("add", *new)
members("remove", *old)
for i in range(3):
    rig.stop(i)
f.expect("nor does it after all members were replaced", not until(lambda: f.seeders("c"), 30), rig.log("c"))
f.send("buy")
f.expect("a seeder saves its code on the new nodes", f.is_done("a"))
f.expect("and the waiting instance installs it", until(lambda: f.installs("c", "buy") >= METHODS, 20))
f.finish()
