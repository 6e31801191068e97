import json
import shutil
import sys

from rig import Rig, broken, release, until

OLD = release("cd585b2e")
r = Rig(sys.argv[1])


def java(flag, *options):
    return r.run("java", "--name", "pay-1.0.0", *options, "--", flag, *r.build(1), "1500")[1]


def received(flag):
    """The entries that a start gets, once a node has answered it."""

    def start():
        java(flag, "--stats", "stats.json")
        stats = json.load(open(r.work + "/stats.json"))
        return stats if stats["entries_received"] or stats["revoked"] else None

    return (until(start, 30) or {"entries_received": 0})["entries_received"]


def restart_all(launcher):
    for i in range(3):
        r.stop(i)
        shutil.rmtree(r.data(i) + "/packs", ignore_errors=True)
        r.start(i, launcher=launcher)
        r.ready(seconds=300) or broken(r.log(f"node{i}"))


FIRST, SECOND, THIRD = "-Dfirst", "-XX:ObjectAlignmentInBytes=16", "-XX:-UseCompressedOops"
for i in range(3):
    r.start(i)
r.ready(seconds=300) or broken(r.log("node0"))
java(FIRST, "--seed")
until(lambda: received(FIRST), 120) or broken("the release has no code")
until(lambda: r.run("revoke", "pay-1.0.0")[0] == 0, 120) or broken("revoke fails")
java(SECOND, "--seed")
received(SECOND) == 0 or broken("the control failed: this release's nodes serve a later build")
print("control: a later build that is seeded on this release's nodes gets no code")

restart_all(OLD)
java(THIRD, "--seed")
restart_all(None)
got = received(THIRD)
print(f"expected: after the upgrade, a start of the revoked release gets 0 entries\ngot:      it gets {got}")
sys.exit(int(got > 0))
