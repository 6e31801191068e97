import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
service = r.build(1)
r.run("java", "--seed", "--batch", "--name", "v1", "--", "-Xbatch", *service, "1500", "idle")
refused = until(lambda: "cannot seed" in r.run("await", "--name", "v1", "--timeout", "0s")[1], 40)
print("== control: await tells of a seeder that cannot seed:", refused)
refused or broken("the control failed")

time.sleep(1)  # Notes bear their second.
gate = r.spawn("await", "await", "--name", "v1", "--timeout", "120s")
time.sleep(3)  # The mended seeder's container takes a moment.
r.seed(1, "v1", "--batch")
code = gate.wait()
print("== its flag is mended\nexpected: await gives 0\ngot:      await gives %d: %s" % (code, r.log("await")))
sys.exit(int(code != 0))
