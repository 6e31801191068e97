import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1])
r.up()
for version in 1, 2:
    if r.seed(version, f"v{version}")[0]:
        broken("a seeder failed")


def last_used(name):
    return next(build["last_used"] for build in r.status()["builds"] if name in build["names"])


def await_a_poll(name):
    """Returns just after an instance of the build has begun a poll."""
    before = last_used(name)
    if not until(lambda: last_used(name) != before, 40):
        broken("the instance does not poll")


def retire(title, *options):
    code, said = r.run("retire", *options)
    print(f"{title}\n  retire {' '.join(options)}: {said}")
    if code:
        broken("retire failed")
    return "(v2)" in said


r.spawn("v2", "java", "--", *r.build(2), "300000", "idle")
if not until(lambda: any(fleet["warm"] for fleet in r.status()["running"]), 90):
    broken("the instance of v2 is not warm")
time.sleep(4)  # Its first polls are short.
await_a_poll("v2")
polled = time.time()
if retire("control, just after a poll of v2:", "--dry-run", "--one-service", "--keep-last", "1", "--unused-for", "10s"):
    broken("the control failed")
r.instance(1, ms=1000)
print("an instance of v1 has run and ended; status says:", r.run("status")[1].splitlines()[-1])
wrong = retire("expected: v2 stays", "--dry-run", "--one-service", "--keep-last", "1")
time.sleep(max(0, polled + 10 - time.time()))
wrong |= retire("expected: v2 stays", "--unused-for", "10s")
print("status says:", r.run("status")[1].splitlines()[-1], "; entries left:", r.names())
print("BUG" if wrong else "right")
sys.exit(1 if wrong else 0)
