import sys

from rig import Rig, broken, release, until

old = release("ad5bf258")
r = Rig(sys.argv[1])
wrong = False


def expect(what, holds, got=""):
    global wrong
    print("right:" if holds else "WRONG:", what, got, flush=True)
    wrong |= not holds


r.up(launcher=old)
r.seed(1, "v1", launcher=old)
saved = r.names(launcher=old).get("v1") or broken("nothing was seeded")
host, port = r.addresses[-1].split(":")
r.addresses.append(f"{host}:{int(port) + 1}")
r.start(3)
for i in range(3):
    code, said = r.run("members", "add", r.addresses[3])
    expect(f"with {3 - i} old nodes a change is refused:", code == 1 and "earlier release" in said, said)
    r.stop(i)
    r.start(i)
    expect(f"node {i} is upgraded", r.ready(0, 1, 2, seconds=120))

for change in ("add", r.addresses[3]), ("remove", r.addresses[0]):
    code, said = r.run("members", *change)
    expect("then it is made:", code == 0, said)
expect("nothing is lost", r.names().get("v1") == saved)
expect("an instance takes code", r.seed(2, "v2")[0] == 0 and until(lambda: r.instance(2)["entries_received"], 120))
turned_away = r.instance(1, launcher=old)
expect("an old one runs cold", turned_away["exit"] == 0 and not turned_away["entries_received"])
expect("and is told why", "too old for the nodes" in turned_away["said"], turned_away["said"])

r.stop(1)
r.addresses.pop()
r.start(1, launcher=old)
expect("the old release refuses the folder", r.nodes[1].wait(120) == 1 and "format version" in r.log("node1"))
r.start(1)
expect("and leaves it whole", r.ready(1, seconds=120) and "this disk is empty" not in r.log("node1"))
sys.exit(wrong)
