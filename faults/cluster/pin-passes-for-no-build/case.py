import hashlib
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
digest = hashlib.sha256(b"an image").hexdigest()


def release(version, name):
    """The pipeline pins a release that is not seeded yet, and tries again afterwards if that failed."""
    code, said = r.run("pin", name)
    print("pin before the seeder has named the build: status %d, %s" % (code, said))
    r.seed(version, name)
    r.names().get(name) or broken("nothing was seeded")
    if code:
        r.run("pin", name)[0] == 0 or broken("the second pin failed")
    r.run("retire", "--unused-for", "0s")
    left = r.names().get(name, 0)
    print("after 'retire --unused-for 0s' the pinned release has %d entries" % left)
    return left


print("== control: the release is named after a commit, with 40 digits")
release(1, digest[:40]) or broken("the control failed")
print("== it is named after its image's digest, with 64")
wrong = release(2, digest) == 0
print("== a fingerprint with one wrong digit is retired; expected: status 1")
r.seed(3, "bad")
right = next(b["fingerprint"] for b in r.status()["builds"] if "bad" in b["names"])
code, said = r.run("retire", right[:-1] + ("1" if right[-1] == "0" else "0"))
print("status %d, %s; the build still has %d entries" % (code, said, r.names()["bad"]))
sys.exit(int(wrong or code == 0))
