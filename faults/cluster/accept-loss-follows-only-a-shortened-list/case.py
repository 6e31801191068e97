import shutil
import sys
import time

from rig import Rig, broken, until


def start(r, nodes, peers, *more):
    for i in nodes:
        words = "--listen", r.addresses[i], "--peers", ",".join(r.addresses[peer] for peer in peers)
        r.nodes[i] = r.spawn(f"node{i}", "node", *words, "--data", r.data(i), *more)


def found(offset):
    r = Rig(sys.argv[1], nodes=4, offset=offset)
    r.env["FLEETWARM_CACHE"] = ",".join(r.addresses[:3])
    start(r, (0, 1, 2), (0, 1, 2))
    r.ready(0, 1, 2, seconds=90) and r.fill("shop-1", 1) == 50 or broken("nothing was saved")
    # Saved means on a majority, and only node 0 will survive.
    until(lambda: r.names(FLEETWARM_CACHE=r.addresses[0]).get("shop-1") == 50, 30) or broken("node 0 lacks the build")
    start(r, (3,), range(4))
    return r


def change(r, how, node):
    status, said = r.run("members", how, r.addresses[node])
    status == 0 or broken(said)


def lose(r, *nodes):
    for i in nodes:
        r.stop(i)
        shutil.rmtree(r.data(i))


r = found(0)
r.stop(0)
change(r, "add", 3)
change(r, "remove", 2)
lose(r, 1, 2, 3)
start(r, (0, 1, 3), (0, 1, 3), "--accept-loss")
got = r.ready(0, 1, 3, seconds=90), r.fill("shop-2", 1), r.names().get("shop-1")
print("the survivor missed a swap of members: expected all ready, 50 new and 50 old entries; got", got)
if not (swapped := got == (True, 50, 50)):
    print(*(r.log(f"node{i}")[-1_500:] for i in (0, 1, 3)), sep="\n")
r.close()

r = found(10)
change(r, "add", 3)
until(lambda: r.addresses[3] in r.get(0, "/members")[1], 30) or broken("node 0 missed the change")
r.stop(0), r.stop(3)
lose(r, 1, 2)
start(r, (0, 1, 2), (0, 1, 2), "--accept-loss")
until(lambda: all(r.get(i, "/live")[0] == 200 for i in range(3)), 90) or broken("the nodes did not start")
time.sleep(12)
start(r, (3,), range(4))
kept = r.ready(seconds=90)
print("the survivor's list lags behind an addition: expected that member to stay; got", kept)
sys.exit(not (swapped and kept))
