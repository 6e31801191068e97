import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
open(r.work + "/policy", "w").write("* unused-for 1s\n")
IMAGE = "hub.example/team/pay:"


def builds():
    held = [build for build in r.status()["builds"] if build["entries"]]
    return sorted(name.removeprefix(IMAGE) for build in held for name in build["names"])


for tag, heap in ("ant", "-Xmx1g"), ("ant", "-Xmx4g"), ("bee", "-Xmx1g"), ("cat", "-Xmx1g"):
    r.run("java", "--seed", "--batch", "--name", IMAGE + tag, "--", *r.build(1)[:-1], heap, "Shop", "1500")
builds() == ["ant", "ant", "bee", "cat"] or broken("not all were seeded: %s" % builds())
print("pin gives %d: %s" % r.run("pin", IMAGE + "ant"))
time.sleep(2)
print("expire gives %d: %s" % r.run("expire", "--policy", "policy"))
print("expected: both builds of the pinned release, and the newest: ['ant', 'ant', 'cat']\ngot:     ", builds())
sys.exit(int(builds() != ["ant", "ant", "cat"]))
