import sys

from rig import Rig, broken, release

r = Rig(sys.argv[1])
old = release("d6c36f9")
r.up(launcher=old)
for i in range(3):
    r.stop(i)
    r.start(i)
    r.ready() or broken("the upgrade failed")
r.seed(1, "v1", "--batch")
code, said = r.run("await", "--name", "v1", "--timeout", "0s", launcher=old)
print("== control: the old await, on upgraded nodes, gives %d: %s" % (code, said))
code == 0 or broken("the control failed")

r.run("java", "--seed", "--batch", "--name", "other", "--", "-XX:+UseShenandoahGC", *r.build(2)[1:], "4000")
print("== a seeder of another service could not seed; expected: the old tools still give 0")
results = [
    r.run(*words, launcher=old) for words in (["status"], ["await", "--name", "v1", "--timeout", "0s"], ["pin", "v1"])
]
for result in results:
    print("got:", *result)
sys.exit(int(any(code for code, _ in results)))
