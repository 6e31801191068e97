import sys
import time

from rig import Rig, broken, release


def is_seeded(title, purger, offset):
    r = Rig(sys.argv[1], nodes=1, offset=offset)
    r.up(launcher=purger)
    r.seed(1, "shop")
    r.run("revoke", "shop", launcher=purger)
    status, said = r.run("revoke", "--lift", "--purge", "shop", launcher=purger)
    if status:
        broken(said)
    time.sleep(5)
    r.stop(0)
    run = ["--name", "shop", "--run", "2"]
    r.spawn("seeder", "java", "--seed", *run, "--while", "sleep 12", "--", *r.build(1), "60000")
    time.sleep(6)
    r.up()
    status, said = r.run("await", *run, "--timeout", "30s")
    print(f"== {title}\nexpected: await exits with 0\ngot:      {status}, {said}")
    r.close()
    return status == 0


earlier = release("5f382f87")
if not is_seeded("control: the node only restarts", None, 0):
    broken("the control failed")
sys.exit(int(not is_seeded("the node is upgraded", earlier, 1)))
