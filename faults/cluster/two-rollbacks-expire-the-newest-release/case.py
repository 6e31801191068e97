import shutil
import sys

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
open(r.work + "/policy", "w").write("* unused-for 0s\n")
r.run("keygen", "--service", "pay", "pay.key")
key = {"FLEETWARM_KEY_FILE": r.work + "/pay.key"}


def deploy(version, *options):
    name = f"pay-{version}"
    r.run("java", "--seed", "--name", name, "--", *r.build(version)[:-1], *options, "Shop", "1500", **key)
    r.names().get(name) or broken(name + " was not seeded")


def leaves(expected, *options):
    status, said = r.run("expire", "--policy", "policy", *options, **key)
    status == 0 or broken(said)
    left = sorted(int(name[4:]) for name in r.names())
    print(f"{said}\nexpected: the releases {expected} are left\ngot:      {left}")
    return left == expected


print("== control: the nodes know what they have retired")
for version in 1, 2, 3:
    deploy(version)
leaves([3]) or broken("the control failed")

print("== they are replaced in turn, and releases 2 and 1 come back with another heap")
for i in range(3):
    r.stop(i)
    shutil.rmtree(r.data(i))
    r.start(i)
    r.ready(seconds=120) or broken("a node did not come back")
for version in 2, 1:
    deploy(version, "-Xmx4g")
if not (leaves([1, 2, 3]) and leaves([1, 2, 3], "--ignore-lost-uses")):
    sys.exit(1)

print("== the new disks know which releases came back, and that this one is new")
deploy(4)
sys.exit(int(not leaves([4])))
