import json
import sys

from depot import Depot
from rig import Rig, broken

rig = Rig(sys.argv[1], nodes=1)
depot = Depot(rig, after_boot="Thread.sleep(4000);")
rig.up()
with open(rig.work + "/traffic", "w") as file:
    file.write("end")  # Each run ends by itself after its boot.


def inherited(title, release, expected):
    status, said = rig.run(
        "java", "--seed", "--name", f"depot-{release}", "--stats", "stats.json", "--", *depot.build(release)
    )
    if status:
        broken(said)
    count = json.load(open(rig.work + "/stats.json"))["profiles_inherited"]
    print(f"== {title}\nexpected: profiles_inherited {expected}\ngot:      {count}", flush=True)
    return count


inherited("release 1 is seeded", 1, "0")
if inherited("control: it is seeded again", 1, "0") or not inherited("control: release 2 is seeded", 2, "over 0"):
    broken("a control failed")
sys.exit(1 if inherited("after a rollback, release 1 is seeded again", 1, "0") else 0)
