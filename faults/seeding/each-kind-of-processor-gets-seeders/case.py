import sys

from rig import Rig, until

r = Rig(sys.argv[1], nodes=1)
r.up()
KINDS = {"this host": "-Dnothing", "one without AVX": "-XX:UseAVX=0"}
wrong = False


def expect(what, expected, got):
    global wrong
    wrong |= expected != got
    print("== %s\nexpected: %s\ngot:      %s" % (what, expected, got))


def builds():
    return [build for build in r.status()["builds"] if build["entries"] > 0]


def start(flag, *arguments):
    return ["java", "--auto-seed", "--name", "shop-1", "--", flag, *r.build(1), *arguments]


for count, (kind, flag) in enumerate(KINDS.items(), 1):
    r.run(*start(flag, "6000"))
    expect("builds after a start on " + kind, count, len(builds()))

instances = [r.spawn("instance", *start(flag, "600000", "slow")) for flag in KINDS.values()]
until(lambda: sum(fleet["warm"] for fleet in r.status()["running"]) == 2, 120, step=1)
expect("warm instances of each build", [1, 1], [fleet["warm"] for fleet in r.status()["running"]])
kinds = {build.get("processor", "none") for build in builds()}
table = r.run("status")[1]
expect("kinds that status shows", 2, sum(" %s " % kind in table for kind in kinds))
for instance in instances:
    instance.kill()

r.run("pin", "shop-1")
expect("pinned by name", [True, True], [build["pinned"] for build in builds()])
r.run("unpin", "shop-1")
r.run("retire", "shop-1")
expect("builds after unpin and retire by name", [], builds())
sys.exit(int(wrong))
