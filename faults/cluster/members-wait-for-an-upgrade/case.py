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
saved = r.names().get("v1") or broken("nothing was seeded")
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
expect("an old instance takes code", until(lambda: r.instance(1, launcher=old)["entries_received"], 120))
code, said = r.seed(2, "v2", launcher=old)
expect("an old seeder saves, as its list has a majority", code == 0 and r.names().get("v2"), said)

r.stop(1)
r.addresses.pop()
r.start(1, launcher=old)
expect("the old release refuses the folder", r.nodes[1].wait(120) == 1 and "format version" in r.log("node1"))
r.start(1)
expect("and leaves it whole", r.ready(1, seconds=120) and "this disk is empty" not in r.log("node1"))
sys.exit(wrong)
