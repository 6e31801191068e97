import sys

from depot import Depot
from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
# Only the instance that finds this file at the end of its boot gets any traffic.
depot = Depot(
    r, after_boot='if (!new java.io.File("active").exists()) { System.out.println("spare"); Thread.sleep(900_000); }'
)
depot.start("spare")
until(lambda: depot.seeders("spare") and depot.said("spare", "spare"), 120) or broken("no seeder: " + r.log("spare"))
open(r.work + "/active", "w").close()
depot.send("buy")
depot.start("active")
is_seeded = until(lambda: depot.seeders("active"), 90) and until(
    lambda: depot.said("has saved the code", "active"), 300
)
print("expected: the instance with the traffic seeds too, and finishes, with right answers")
print("got:     ", r.log("active"))
sys.exit(0 if is_seeded and not depot.said("WRONG", "active") else 1)
