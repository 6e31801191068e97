import signal
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
r.seed(1, "v1")


def warm():
    return sum(fleet["warm"] for fleet in r.status()["running"])


def is_counted_after(sign):
    instance = r.spawn("instance", "java", "--", *r.build(1), "300000", "idle")
    until(warm, 40) or broken("the instance did not get warm")
    instance.send_signal(sign)
    began = time.time()
    until(lambda: not warm(), 30, step=3)
    left = warm()
    print("expected: 0 are warm within 20 s\ngot:      %d after %d s" % (left, time.time() - began))
    return left > 0


print("== control: the instance is killed, which closes its connection")
is_counted_after(signal.SIGKILL) and broken("the control failed")
print("== the instance falls silent")
sys.exit(int(is_counted_after(signal.SIGSTOP)))
