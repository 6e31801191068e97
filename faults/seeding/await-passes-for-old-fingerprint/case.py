import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
r.seed(1, "pay-1.4.2", "--batch")
r.names().get("pay-1.4.2") or broken("nothing was seeded")
old = r.status()["builds"][0]["fingerprint"]


def seed_again(name, flag):
    """The two lines of docs/deploys.md. A flag stands for a new JDK or a new fleetwarm. No traffic comes."""
    seeder = r.spawn("seeder", "java", "--seed", "--batch", "--name", name, "--", flag, *r.build(1), "60000", "idle")
    result = r.run("await", "--name", name, "--timeout", "6s")
    seeder.kill()
    return result


code, said = seed_again("other", "-XX:MaxInlineLevel=14")
print("== control: under a new name\nawait gives %d: %s" % (code, said))
code == 1 or broken("the control failed")
for level in 13, 12, 11, 10:  # It is a race, which this tiny service sometimes wins.
    code, said = seed_again("pay-1.4.2", "-XX:MaxInlineLevel=%d" % level)
    if code == 0:
        break
    for build in r.status()["builds"]:
        if build["fingerprint"] != old:
            r.run("retire", build["fingerprint"])
print("== under the release's own name; its old fingerprint is %.16s" % old)
print("expected: await gives 1\ngot:      await gives %d: %s" % (code, said))
sys.exit(int(code == 0))
