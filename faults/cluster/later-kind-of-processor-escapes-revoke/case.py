import json
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
FIRST_KIND, LATER_KIND = "-Dnothing", "-XX:UseAVX=0"


def seed(kind):
    r.run("java", "--seed", "--name", "shop-1", "--", kind, *r.build(1), "1500")


def installs(kind):
    r.run("java", "--name", "shop-1", "--stats", "stats.json", "--", kind, *r.build(1), "8000", "slow")
    with open(r.work + "/stats.json") as stats:
        return json.load(stats)["installed_from_cache"]


seed(FIRST_KIND)
if not installs(FIRST_KIND):
    broken("no shared code ran before the revocation")
status, said = r.run("revoke", "shop-1")
if status:
    broken(said)
seed(FIRST_KIND)
if installs(FIRST_KIND):
    broken("the control failed: the first kind still gets shared code")

seed(LATER_KIND)
got = installs(LATER_KIND)
print("== methods with shared code on a later kind\nexpected: 0\ngot:      %d" % got)
sys.exit(int(got > 0))
