import shutil
import sys

from rig import Rig, broken, release, until

OLD = release("cd585b2e")
r = Rig(sys.argv[1])
open(r.work + "/policy", "w").write("* unused-for 1s\n")


def seed(version, *flags):
    *options, class_path, folder, main = r.build(version)
    words = ["java", "--seed", "--name", f"pay-{version}.0.0", "--", *options, *flags, class_path, folder, main, "1500"]
    code, said = r.run(*words)
    code == 0 or broken(said)


def builds_of(name):
    return [build for build in r.status()["builds"] if name in build["names"] and build["entries"]]


def expire():
    return r.run("expire", "--policy", "policy", "--ignore-lost-uses")


def restart_all(launcher):
    for i in range(3):
        r.stop(i)
        shutil.rmtree(r.data(i) + "/packs", ignore_errors=True)
        r.start(i, launcher=launcher)
        r.ready(seconds=300) or broken(r.log(f"node{i}"))


for i in range(3):
    r.start(i)
r.ready(seconds=300) or broken(r.log("node0"))
seed(1)
until(lambda: r.run("pin", "pay-1.0.0")[0] == 0, 120) or broken("pin fails")
seed(1, "-XX:-UseCompressedOops")  # As a large heap would.
seed(2)
seed(3)
until(lambda: expire()[0] == 0 and not builds_of("pay-2.0.0"), 120) or broken("an unpinned release does not expire")
pinned = [build["pinned"] for build in builds_of("pay-1.0.0")]
pinned == [True, True] or broken(f"the control failed, with the builds pinned so: {pinned}")
print("control: with this release's nodes, expire takes pay-2.0.0, and spares both builds of the pinned pay-1.0.0")

restart_all(OLD)
code, said = expire()
print(f"with nodes of 0.6, expire exits with {code}: {said}")
restart_all(None)
left = len(builds_of("pay-1.0.0"))
print(f"expected: the pinned pay-1.0.0 has 2 builds\ngot:      it has {left}")
sys.exit(int(left != 2))
