import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()


def seed(version):
    """Gives the start of the fingerprint for which await passes afterwards."""
    time.sleep(1)  # Names bear their second.
    r.seed(version, "main", "--batch")
    code, said = r.run("await", "--name", "main", "--timeout", "0s")
    code == 0 or broken(said)
    return said.split()[1]


first, second = seed(1), seed(2)
print("== control: the name goes to a new build:", first, second)
first != second or broken("the control failed")
again = seed(1)
print("== the first build is seeded again\nexpected: await passes for %s\ngot:      for %s" % (first, again))
sys.exit(int(again != first))
