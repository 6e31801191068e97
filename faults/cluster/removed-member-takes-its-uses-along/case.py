import signal
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=5)
r.up()
if r.fill("shop-1", 1) != 50:
    broken("nothing was saved")
time.sleep(12)
since = time.time()


def lists(title, expected, *more):
    age = int(time.time() - since) + 1
    status, said = r.run("retire", "--dry-run", "--unused-for", f"{age}s", *more)
    print(f"{title}: expected listed {expected}, got {status}: {said}")
    return status == 0 and ("would retire" in said) == expected


def remove(node):
    status, said = r.run("members", "remove", r.addresses[node])
    status == 0 or broken(said)
    r.env["FLEETWARM_CACHE"] = ",".join(r.addresses[:node])


for i in range(5):
    r.stop(i)
    r.start(i)
    r.ready() or broken("no restart")
lists("control, all members have only restarted", True) or broken("the control failed")
remove(4)
right = lists("a running member is removed", False)
time.sleep(6)
since = time.time()
lists("control, unused since that removal", True) or broken("the control failed")
r.stop(3, signal.SIGKILL)
remove(3)
right &= lists("a killed member is removed", False)
time.sleep(6)
for i in range(3):
    r.stop(i)
    r.start(i)
    r.ready(0, 1, 2) or broken("no restart")
right &= lists("the others have restarted", False)
right &= lists("the operator overrules that", True, "--ignore-lost-uses")
time.sleep(2)
since = time.time()
right &= lists("unused since the removal", True)
sys.exit(not right)
