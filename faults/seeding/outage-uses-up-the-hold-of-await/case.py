import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()


def await_fails(name, version, outage_s):
    """A seeder that gets no traffic starts together with await, under a name that was seeded before."""
    r.seed(0, name, "--batch")
    r.names().get(name) or broken("nothing was seeded")
    java = r.build(version)
    if outage_s:
        r.stop(0)
    seeder = r.spawn("seeder", "java", "--seed", "--batch", "--name", name, "--", *java, "600000", "idle")
    tool = r.spawn(name, "await", "--name", name, "--timeout", "%ds" % (outage_s + 20 if outage_s else 13))
    if outage_s:
        time.sleep(outage_s)
        r.start(0)
    r.ready() or broken("the node did not come back")
    back = time.time()
    code = tool.wait()
    seeder.kill()
    print(
        "expected: await gives 1\ngot:      %d, %.1f s after the cache was up: %s"
        % (code, time.time() - back, r.log(name).strip())
    )
    return code != 0


print("== control: the cache is up")
await_fails("main", 1, 0) or broken("the control failed")
print("== the cache is down for the first 11 s")
for version in 2, 3:
    await_fails("branch%d" % version, version, 11) or sys.exit(1)
