import shutil
import sys

from rig import Rig, broken, until


def is_added(offset, is_removed):
    r = Rig(sys.argv[1], nodes=5, offset=offset)
    everyone = r.addresses
    r.addresses = everyone[:3]
    r.env["FLEETWARM_CACHE"] = ",".join(r.addresses)
    r.up()
    r.addresses = everyone[:4]
    r.start(3)
    status, said = r.run("members", "add", everyone[3])
    status == 0 or broken(said)
    until(lambda: everyone[3] in r.get(0, "/members")[1], 30) or broken("node 0 missed the change")
    r.addresses = everyone
    for i in 1, 2, 3:
        r.stop(i)
    for i in 1, 2, 3:
        shutil.rmtree(r.data(i))
        r.start(i, "--accept-loss")
    r.ready(0, 1, 2, 3, seconds=90) or broken("the loss was not accepted")
    until(lambda: any("adding them" in r.log(f"node{i}") for i in (1, 2, 3)), 30) or broken("nobody adds node 4")
    if is_removed:
        status, said = r.run("members", "remove", "--if-member", everyone[4])
        status == 0 or broken(said)
    r.start(4)
    until(lambda: r.get(4, "/live")[0] == 200, 60) or broken("node 4 did not start")
    added = until(lambda: everyone[4] in r.get(0, "/members")[1], 15 if is_removed else 90)
    print(f"members remove has passed: {is_removed}; expected added {not is_removed}, got {added}")
    r.close()
    return added


is_added(0, False) or broken("the control failed")
sys.exit(is_added(10, True))
