import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.start(0)
r.ready(seconds=300) or broken(r.log("node0"))
open(r.work + "/policy", "w").write("* unused-for 1s keep-last 1\n")
SUBJECT, CONTROL = "shop-1.5.0-SNAPSHOT", "cart-main"


def count(name):
    return sum(name in build["names"] and build["entries"] > 0 for build in r.status()["builds"])


def expire():
    return r.run("expire", "--policy", "policy")


for name in SUBJECT, CONTROL:
    for version in 1, 2, 3:
        until(lambda: r.seed(version, name)[0] == 0 and count(name) == version, 120) or broken("no code is saved")
until(lambda: expire()[0] == 0 and count(CONTROL) == 1, 120) or broken("the control does not expire")
print(f"control: of three releases named {CONTROL}, one is left")
code, said = expire()
left = count(SUBJECT)
print(f"expected: of three releases named {SUBJECT}, 1 is left\ngot:      {left}, and expire exits with {code}: {said}")
sys.exit(int(left != 1))
