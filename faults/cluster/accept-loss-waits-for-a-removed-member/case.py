import shutil
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=5)
r.up()
if r.fill("shop-1", 1) != 50:
    broken("nothing was saved")
r.stop(0)
status, said = r.run("members", "remove", *r.addresses[3:])
status == 0 or broken(said)
for i in range(1, 5):
    r.stop(i)
    shutil.rmtree(r.data(i))

for i in range(3):
    words = "node", "--listen", r.addresses[i], "--peers", ",".join(r.addresses[:3]), "--data", r.data(i)
    r.nodes[i] = r.spawn(f"node{i}", *words, "--accept-loss")
is_ready = r.ready(0, 1, 2, seconds=20)
print("five nodes shrink to three, and two lose their disks: expected all three ready")
print("got", [r.get(i, "/ready")[1].strip() for i in range(3)])
if not is_ready:
    r.stop(1), r.stop(2)
    for i in range(1, 5):
        r.start(i, "--accept-loss")
    r.ready(seconds=60) or broken("the control failed")
    print("control, the removed members run again and all have the old list: ready")
sys.exit(0 if is_ready else 1)
