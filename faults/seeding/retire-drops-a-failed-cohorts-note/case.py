import sys

from rig import Rig, broken, until

rig = Rig(sys.argv[1], nodes=1)
rig.up()


def verdict():
    return rig.run("await", "--name", "shop-1", "--run", "7", "--timeout", "20s")


seeder = ["--batch", "--run", "7", "--cohort"]
rig.run("java", "--seed", "--name", "shop-1", *seeder, "east", "--", "-Xint", *rig.build(1), "5000", "idle")
if not until(lambda: "cannot seed" in verdict()[1], 60):
    broken("the first seeder left no note: " + verdict()[1])
if rig.seed(1, "shop-1", *seeder, "west")[0] or not any(build["entries"] for build in rig.status()["builds"]):
    broken("the second cohort was not seeded")
if verdict()[0] != 1:
    broken("await passes before the retire")
status, said = rig.run("retire", "--keep-last", "1")
if status:
    broken(said)
status, words = verdict()
print(f"{said}\nexpected: await still fails, since 'east' cannot seed\ngot:      status {status}; {words}")
sys.exit(0 if status == 1 and "cannot seed" in words else 1)
