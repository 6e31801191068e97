import sys

from depot import Depot
from rig import Rig, broken, until

# The boot loads data until the seeder has begun its sweep, and for 4 s more. No request ever comes.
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
depot.start("spare")
until(lambda: depot.said("goes on to the rest", "spare"), 400) or broken("no sweep: " + r.log("spare"))
open(r.work + "/sweeps", "w").close()
until(lambda: depot.said("up ", "spare"), 120) or broken("no end of the boot: " + r.log("spare"))
depot.start("next")
until(lambda: depot.seeders("next") or depot.said(DONE, "spare"), 300) or broken("no verdict: " + r.log("spare"))
status, text = r.run("await", "--auto-seed", "--name", "depot-1", "--timeout", "1s")
print("expected: the seeder has not finished, the next instance seeds too, and await exits with 1")
print(f"got:      {len(depot.said(DONE, 'spare'))} finished, {len(depot.seeders('next'))} more seed, {status}: {text}")
sys.exit(0 if status == 1 and not depot.said(DONE, "spare") else 1)
