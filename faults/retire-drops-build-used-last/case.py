import shutil
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
wrong = False


def use(version):
    """Runs one instance, and gives the nodes that saw a boot or a poll of it."""

    def polls(i):
        return [
            line
            for line in r.get(i, "/metrics")[1].splitlines()
            if "request_seconds_count" in line and '"boot"' in line
        ]

    before = [polls(i) for i in range(3)]
    if not r.instance(version)["warm"]:
        broken("the instance was not warm")
    return [i for i in range(3) if polls(i) != before[i]]


def prepare(kept, idle, wait):
    """Build `kept` is seeded first, and then used again by an instance that one node serves."""
    for _ in range(3):
        r.seed(kept, "v%d" % kept)
        r.seed(idle, "v%d" % idle)
        time.sleep(wait)
        served = use(kept)
        if len(served) == 1:
            return served[0]
    broken("several nodes served the instance")


def check(title, kept, *options):
    global wrong
    code, said = r.run("retire", *options)
    left = r.names().get("v%d" % kept, 0)
    print(
        "== %s: retire %s\nexpected: v%d, used last, keeps its entries\ngot:      it has %d; exit %d\n%s"
        % (title, " ".join(options), kept, left, code, said)
    )
    wrong |= left == 0


def control(kept, idle, *options):
    said = r.run("retire", "--dry-run", *options)[1]
    print("== control, all nodes up: retire --dry-run %s\n%s" % (" ".join(options), said))
    if "(v%d)" % kept in said or "(v%d)" % idle not in said:
        broken("the control chose other builds")


node = prepare(1, 2, 20)
control(1, 2, "--unused-for", "18s")
r.stop(node)
check("node %d of 3 is stopped; v1 ran a few seconds ago" % node, 1, "--unused-for", "18s")
r.start(node)
r.ready() or broken("no restart")
r.run("retire", "--keep-last", "0")

node = prepare(3, 4, 1)
control(3, 4, "--keep-last", "1")
r.stop(node)
shutil.rmtree(r.data(node))
r.start(node)
r.ready() or broken("no replacement")
check("node %d was replaced as in the runbook, and all are ready" % node, 3, "--keep-last", "1")
sys.exit(int(wrong))
