import shutil
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
SERVER, GAP = 1, 20


def prepare(kept, idle, gap):
    """Build `kept` is seeded first, and used again at one node. Gives a time between the builds' last uses."""
    r.seed(kept, "v%d" % kept)
    r.seed(idle, "v%d" % idle)
    between = time.time() + 2
    time.sleep(gap)
    if not r.instance(kept, FLEETWARM_CACHE=r.addresses[SERVER])["entries_received"]:
        broken("the instance got no entries")
    return between


def unused_since(then):
    return "--unused-for", "%ds" % (time.time() - then)


def chooses_rightly(title, kept, idle, *options):
    code, said = r.run("retire", *options)
    print("== %s: retire %s\nexpected: v%d and not v%d\ngot:      %s" % (title, " ".join(options), idle, kept, said))
    return code == 0 and "(v%d)" % idle in said and "(v%d)" % kept not in said


def chooses_rightly_after_a_gap(title, kept, idle, *options):
    """Any build may have been used at the old node, so only the uses that are known can tell the two apart."""
    code, said = r.run("retire", *options)
    print("== %s, with no further option\nexpected: neither\ngot:      %s" % (title, said))
    spares_both = code == 0 and "(v" not in said and "--ignore-lost-uses" in said
    return chooses_rightly(title, kept, idle, "--ignore-lost-uses", *options) and spares_both


def replace(node):
    r.stop(node)
    shutil.rmtree(r.data(node))
    r.start(node)
    r.ready(seconds=120) or broken("no replacement")


between = prepare(1, 2, GAP)
chooses_rightly("control", 1, 2, "--dry-run", *unused_since(between)) or broken("the control failed")
chooses_rightly("control", 1, 2, "--dry-run", "--one-service", "--keep-last", "1") or broken("the control failed")

r.stop(SERVER)
print("== the node that served v1 is down:", *r.run("retire", *unused_since(between)))
right = r.names().get("v1", 0) > 0
r.start(SERVER)
r.ready(seconds=120) or broken("no restart")

for node in SERVER, 0, 2:
    replace(node)
    right &= chooses_rightly_after_a_gap("node %d is replaced" % node, 1, 2, "--dry-run", *unused_since(between))
right &= chooses_rightly_after_a_gap("all are replaced", 1, 2, "--one-service", "--keep-last", "1")
right &= r.names().get("v1", 0) > 0

r.run("retire", "--keep-last", "0")
prepare(3, 4, 1)
chooses_rightly("control", 3, 4, "--dry-run", "--one-service", "--keep-last", "1") or broken("the control failed")
replace(SERVER)
right &= chooses_rightly_after_a_gap("replaced right after the use", 3, 4, "--one-service", "--keep-last", "1")
sys.exit(int(not (right and r.names().get("v3", 0) > 0)))
