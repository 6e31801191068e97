import sys

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.start(0, "--service-quota", "64K")
r.ready(seconds=300) or broken(r.log("node0"))
r.run("keygen", "--service", "pay", "pay.key")[0] == 0 or broken("keygen failed")
PAY = {"FLEETWARM_KEY_FILE": r.work + "/pay.key"}
OTHER_HEAP = ["-XX:-UseCompressedOops", *r.build(1)]


def doctor(name, arguments, **env):
    code, said = r.run("doctor", "--auto-seed", "--name", name, "--", *arguments, **env)
    return code, said.splitlines()[-1]


def judge(title, code, said):
    print(f"== {title}\nexpected: exit 1\ngot:      exit {code}: {said}")
    return code != 1


until(lambda: doctor("pay-2", r.build(1), **PAY)[0] == 0, 120) or broken("the control failed: No, with room")
until(lambda: doctor("shop-1", OTHER_HEAP)[0] == 0, 120) or broken("the control failed: No, before the revoke")

for attempt in range(20):
    if "quota" in r.status()["nodes"][0]["state"]:
        break
    r.seed(1, f"pay-1.{attempt}", **PAY)
else:
    broken("the quota is never reached")
wrong = judge("a new release of a service at its quota", *doctor("pay-2", r.build(1), **PAY))

until(lambda: r.seed(1, "shop-1")[0] == 0 and r.names().get("shop-1"), 120) or broken("no code is saved")
until(lambda: r.run("revoke", "shop-1")[0] == 0, 120) or broken("revoke fails")
until(lambda: doctor("shop-1", r.build(1))[0] == 1, 120) or broken("the control failed: Yes for the revoked build")
wrong |= judge("a revoked release with another heap", *doctor("shop-1", OTHER_HEAP))
print("its seeder says:", r.run("java", "--seed", "--name", "shop-1", "--", *OTHER_HEAP, "1500")[1])
sys.exit(int(wrong))
