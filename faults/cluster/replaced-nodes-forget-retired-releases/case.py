import shutil
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
open(r.work + "/policy", "w").write("* unused-for 1s\n")


def keeps_the_newest(service, replaces):
    r.run("keygen", "--service", service, service + ".key")
    key = {"FLEETWARM_KEY_FILE": f"{r.work}/{service}.key"}

    def deploy(version, *options):
        name = f"{service}-{version}"
        r.run("java", "--seed", "--name", name, "--", *r.build(version)[:-1], *options, "Shop", "1500", **key)
        r.names().get(name) or broken(name + " was not seeded")

    def expire():
        time.sleep(2)
        print("expire gives %d: %s" % r.run("expire", "--policy", "policy", **key))

    deploy(1)
    deploy(2)
    expire()
    service + "-1" not in r.names() or broken("release 1 did not expire")
    for i in range(3):
        r.stop(i)
        if replaces:
            shutil.rmtree(r.data(i))
        r.start(i)
        r.ready() or broken("a node did not come back")
    deploy(1, "-Xmx4g")
    expire()
    is_kept = service + "-2" in r.names()
    print("expected: release 2 is kept\ngot:      it is", "kept" if is_kept else "gone")
    return is_kept


print("== control: the nodes are restarted in turn")
keeps_the_newest("shop", False) or broken("the control failed")
print("== they are replaced in turn")
sys.exit(int(not keeps_the_newest("pay", True)))
