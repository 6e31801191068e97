import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
r.seed(1, "v1", "--batch")
code, said = r.run("await", "--name", "v1", "--timeout", "0s")
print("== control: the release is seeded\nawait gives %d: %s" % (code, said))
code == 0 or broken("the control failed")

time.sleep(1)  # Notes bear their second.
said = r.run("java", "--seed", "--batch", "--name", "v1", "--", "-XX:+UseShenandoahGC", *r.build(1)[1:], "1500")[1]
"only G1" in said or broken("the seeder could seed: " + said)
until(lambda: len(r.status()["builds"]) > 1, 40) or broken("the seeder did not tell the cache")
code, said = r.run("await", "--name", "v1", "--timeout", "15s")
print("== it changes to a collector that cannot seed")
print("expected: await gives 1, and says so\ngot:      await gives %d: %s" % (code, said))
sys.exit(int(code != 1 or "cannot seed" not in said))
