import sys

from rig import Rig, broken, release, until

old = release("5a990681")
rig = Rig(sys.argv[1], 1)
rig.up()


def revokes(version, after_a_retire):
    name = f"shop-{version}"
    if rig.seed(version, name, launcher=old)[0]:
        broken("the seeder failed")
    (build,) = [each["fingerprint"] for each in rig.status()["builds"] if name in each["names"]]
    log = f"-Xlog:nmethod+install:file={name}-code.log:none:filecount=0"
    open(f"{rig.work}/{name}-code.log", "w").close()
    rig.spawn(name, "java", "--", log, *rig.build(version), "300000", "slow", launcher=old)
    if not until(
        lambda: any(") Shop." in line and "entry point" in line for line in rig.log(name + "-code").split("\n")), 60
    ):
        broken("the instance took no code: " + rig.log(name))
    if after_a_retire:
        status, said = rig.run("retire", name)
        if status:
            broken(said)
    status, said = rig.run("revoke", "--timeout", "15s", build)
    print(f"== {'after a retire' if after_a_retire else 'control'}\nthe instance says: {rig.log(name).strip()}")
    print(f"expected: status 0 and '1 of 1 instances'\ngot:      status {status}; {said}")
    return status == 0 and "1 of 1 instances" in said


if not revokes(1, False):
    broken("the control failed")
sys.exit(0 if revokes(2, True) else 1)
