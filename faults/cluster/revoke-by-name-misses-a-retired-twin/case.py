import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()


def deploy(version, name, heap, role="--seed"):
    r.run("java", role, "--name", name, "--", *r.build(version)[:-1], heap, "Shop", "3000")
    r.names().get(name) or broken(name + " was not seeded")


def is_warm():
    return "1 of 1 instances are warm" in r.run("status")[1]


def is_believable(version, service, retires):
    name = service + "-1"
    deploy(version, name, "-Xmx128m")
    instance = r.spawn("instance", "java", "--name", name, "--", *r.build(version), "600000", "slow")
    until(is_warm, 60) or broken("the instance did not get warm")
    if retires:
        r.run("retire", name)[0] == 0 or broken("retire failed")
    deploy(version, name, "-Xmx4g", "--auto-seed")
    code, said = r.run("revoke", name)
    time.sleep(5)
    keeps = is_warm()
    print(f"expected: revoke fails, or the instance of {name} drops its code")
    print(f"got:      it gives {code} ({said.splitlines()[-1]}), and the instance is still warm: {keeps}")
    instance.terminate()
    instance.wait()
    return code != 0 or not keeps


print("== control: a release with two heap sizes")
is_believable(1, "shop", False) or broken("the control failed")
print("== it was retired under a running instance, before one with the other heap started")
sys.exit(int(not is_believable(2, "pay", True)))
