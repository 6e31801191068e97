import shutil
import sys

from rig import Rig, broken


def recovers(offset, misses_the_change):
    r = Rig(sys.argv[1], nodes=4, offset=offset)
    a, b, c, d = r.addresses

    def start(i, peers, *more):
        words = "node", "--listen", r.addresses[i], "--peers", ",".join(peers), "--data", r.data(i)
        r.nodes[i] = r.spawn(f"node{i}", *words, *more)

    e = f"127.0.0.1:{int(d.split(':')[1]) + 1}"
    r.addresses.append(e)
    r.env["FLEETWARM_CACHE"] = ",".join([a, b, c])
    for i in range(3):
        start(i, [a, b, c])
    if not r.ready(0, 1, 2) or r.fill("shop-1", 1) != 50:
        broken("nothing was saved")
    if misses_the_change:
        r.stop(0)
    for i in 3, 4:
        r.start(i)
    status, said = r.run("members", "add", d, e)
    if status:
        broken(said)
    r.env["FLEETWARM_CACHE"] = ",".join(r.addresses)
    for i in range(5):
        r.nodes[i].kill()
        r.nodes[i].wait()
    r.start(0)
    for i in range(1, 5):
        shutil.rmtree(r.data(i))
        r.start(i, "--accept-loss")
    is_ready = r.ready(seconds=50)
    print("  /ready says", [r.get(i, "/ready")[1].strip() for i in range(5)])
    print("  entries:", r.names() if is_ready else "none can be read")
    r.close()
    return is_ready


print("expected: three nodes grow to five and four lose their disks; with --accept-loss all five become ready")
print("control, the survivor was up during the change:")
if not recovers(0, False):
    broken("the control failed")
print("got, the survivor was down during the change:")
sys.exit(0 if recovers(10, True) else 1)
