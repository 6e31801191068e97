import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.start(0)
r.ready(seconds=300) or broken(r.log("node0"))
open(r.work + "/policy", "w").write("* unused-for 1s keep-last 1\n")
SUBJECTS = ["shop-v1.4.0-11-g3fa9c2d", "shop-v1.4.0-12-g81be07a", "shop-v1.4.0-13-gc04d5e9"]
CONTROLS = ["cart-1.4.0", "cart-1.4.1", "cart-1.4.2"]


def count(names):
    return sum(entries > 0 for name, entries in r.names().items() if name in names)


def expire():
    return r.run("expire", "--policy", "policy")


for names in SUBJECTS, CONTROLS:
    for version, name in enumerate(names):
        until(lambda: r.seed(version, name)[0] == 0 and count([name]), 120) or broken("no code is saved")
until(lambda: expire()[0] == 0 and count(CONTROLS) == 1, 120) or broken("the control does not expire")
print("control: of three releases with plain versions, one is left")
code, said = expire()
left = count(SUBJECTS)
print(f"expected: 1 of three is left, or expire warns\ngot:      {left}, and expire exits with {code}: {said}")
sys.exit(int(left != 1 and code == 0 and "Warning" not in said))
