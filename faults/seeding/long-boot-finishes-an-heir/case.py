import os
import sys

from depot import Depot
from rig import Rig, broken, until

# The boot loads data until the seeder has begun its sweep, and for 4 s more.
LOAD = """
for (int i = 0; i < 300; i++) sum += boot(i);
for (int i = 0; !new java.io.File("sweeps").exists(); i++, Thread.sleep(100)) {
  sum += boot(i);
  for (int k = 0; k < 200_000; k++) sum += parse0(k);
}
long end = System.nanoTime() + 4_000_000_000L;
for (int i = 0; i < 1000 && System.nanoTime() < end; i++, Thread.sleep(3)) sum += boot(i);
"""
DONE = "has saved the code"

r = Rig(sys.argv[1], nodes=1)
r.up()
depot = Depot(r, after_boot=LOAD)


def boot(name, release):
    depot.start(name, release=release)
    until(lambda: depot.said("goes on to the rest", name), 400) or broken("no sweep: " + r.log(name))
    open(r.work + "/sweeps", "w").close()
    until(lambda: depot.said("up ", name), 120) or broken("no end of the boot: " + r.log(name))


depot.send("buy")
boot("first", 1)
until(lambda: depot.said(DONE, "first"), 400) or broken("the first release is not seeded: " + r.log("first"))
depot.stop("first")

depot.send("")
os.remove(r.work + "/sweeps")
boot("heir", 2)
depot.said("starts from what an earlier one has learnt", "heir") or broken("it is no heir: " + r.log("heir"))
depot.start("next", release=2)
until(lambda: depot.seeders("next") or depot.said(DONE, "heir"), 400) or broken("no verdict: " + r.log("heir"))
status, text = r.run("await", "--auto-seed", "--name", "depot-2", "--timeout", "1s")
print("expected: the heir has not finished, the next instance seeds too, and await exits with 1")
print(f"got:      {len(depot.said(DONE, 'heir'))} finished, {len(depot.seeders('next'))} more seed, {status}: {text}")
sys.exit(0 if status == 1 and not depot.said(DONE, "heir") else 1)
