"""One release runs as two builds, as on two kinds of processor. One is seeded, and the other's seeder has no traffic."""

import signal
import sys
import time

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1], beside_agent=False)
r = f.rig
OTHER = ("-XX:MaxInlineLevel=14",)


def start(name, jvm=()):
    f.start(name, "--auto-seed", "--name", "mart-1", jvm=jvm)


r.up()
f.send("buy")
start("seeder")
f.is_done("seeder") or broken("nothing was seeded")
start("stopped", OTHER)
until(lambda: sum(build["entries"] > 0 for build in r.status()["builds"]) == 2, 60) or broken("it saved nothing")
f.send("")
f.stop("stopped")
start("idle", OTHER)
until(lambda: f.seeders("idle"), 60) or broken("the second build got no new seeder")
for i in range(2):
    start(f"warm{i}")
time.sleep(5)

# Each asks four times a second, so more of them only save time.
gates = [r.spawn(f"await{i}", "await", "--auto-seed", "--name", "mart-1", "--timeout", "4m") for i in range(4)]


def passed():
    return [r.log(f"await{i}").strip() for i, gate in enumerate(gates) if gate.poll() == 0]


time.sleep(20)
all(gate.poll() is None for gate in gates) or broken(f"the control has ended: {passed()}")
print("control: with all nodes up, await is still waiting after 20 s")

faults = 0
while not passed() and faults < 15:
    followers = [node.get("followers", 0) for node in r.status()["nodes"]]
    node = [i for i in range(3) if followers[i]][faults % sum(map(bool, followers))]
    r.stop(node, signal.SIGKILL)
    time.sleep(2)
    r.start(node)
    r.ready() or broken("the node did not come back")
    time.sleep(2)
    faults += 1
if "has saved the code" in r.log("idle") or f.running["idle"].poll() is not None:
    broken("the second build's seeder has finished")
f.expect(
    f"after {faults} crashes of one node: expected no await to pass, and {len(passed())} did", not passed(), passed()
)
print("once more:", r.run("await", "--auto-seed", "--name", "mart-1", "--timeout", "0s"))
f.finish()
