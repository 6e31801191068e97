import signal
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()


def is_warm():
    return "1 of 1 instances are warm" in r.run("status")[1]


def fails(title, version, service, meanwhile, *options):
    name = service + "-1"
    r.run("keygen", "--service", service, service + ".key")
    key = {"FLEETWARM_KEY_FILE": f"{r.work}/{service}.key"}
    r.seed(version, name, **key)
    instance = r.spawn("instance", "java", "--", *r.build(version), "600000", "slow", **key)
    until(is_warm, 60) or broken("the instance did not get warm")
    r.run("retire", name)[0] == 0 or broken("retire failed")
    r.run("java", "--seed", "--name", name, "--", *r.build(version)[:-1], "-Xmx4g", "Shop", "1500", **key)
    meanwhile(instance, key)
    code, said = r.run("revoke", *options, name)
    "revoked " in said or broken(said)
    instance.send_signal(signal.SIGCONT)
    time.sleep(3)
    keeps = is_warm()
    print(f"== {title}\nexpected: revoke fails, or the instance drops its code")
    print(f"got:      it gives {code} ({said.splitlines()[-1]}), and the instance is still warm: {keeps}")
    instance.terminate()
    instance.wait()
    return code != 0 or not keeps


def freeze(instance, key):
    instance.send_signal(signal.SIGSTOP)
    time.sleep(22)


fails("control: the twin is only retired", 1, "shop", lambda instance, key: None) or broken("the control failed")
right = fails("a seeder without --name has filled it again", 2, "pay", lambda instance, key: r.seed(2, None, **key))
right &= fails("its instance is frozen during the command", 3, "mart", freeze, "--expect", "1")
sys.exit(int(not right))
