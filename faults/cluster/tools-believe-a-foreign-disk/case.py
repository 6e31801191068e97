import os
import shutil
import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1])
r.up()


def must(*words):
    code, said = r.run(*words)
    if code:
        broken(said)


# The earlier cluster has v1, which was pinned for a while, and v2.
r.seed(1, "v1", "--batch")
r.seed(2, "v2", "--batch")
must("pin", "v1")
must("unpin", "v1")


def third_has_all():
    builds = r.status(FLEETWARM_CACHE=r.addresses[2])["builds"]
    return len(builds) == 2 and all(build["seeded_percent"] >= 95 and not build["pinned"] for build in builds)


r.stop(0)  # So that the third is among those who store the unpin.
must("unpin", "v1")
until(third_has_all, 60) or broken("the third node lacks something")
r.start(0)
for i in range(3):
    r.stop(i)
os.rename(r.data(2), r.work + "/earlier")
shutil.rmtree(r.data(0))
shutil.rmtree(r.data(1))
# The cluster is deployed anew, with the same names and key. It has only v1, which is pinned.
r.up()
r.seed(1, "v1", "--batch")
must("pin", "v1")


def trial():
    code, said = r.run("await", "--name", "v2", "--timeout", "0s")
    print("await v2: status %d, %.110s" % (code, said))
    print("retire --unused-for 0s: status %d, %s" % r.run("retire", "--unused-for", "0s"))
    left = r.names(FLEETWARM_CACHE=",".join(r.addresses[:2])).get("v1", 0)
    print("the pinned v1 has %d entries" % left)
    return code == 0 or left == 0


print("== control: the third node is down")
r.stop(2)
if trial():
    broken("the control failed")
print("== it comes back with its earlier volume; expected: the same")
shutil.rmtree(r.data(2))
os.rename(r.work + "/earlier", r.data(2))
r.start(2)
until(lambda: r.get(2, "/live")[0] == 200, 120) or broken("the node did not start")
print("its /ready:", *r.get(2, "/ready"))
sys.exit(int(trial()))
