import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()


def move_pin(old, new):
    """Each is a version of the code and a name. Returns whether the newly pinned release is still there."""
    r.seed(*old)
    r.run("pin", old[1])[0] == 0 or broken("pin failed")
    r.seed(*new)
    for words in ("pin", new[1]), ("unpin", old[1]), ("retire", "--unused-for", "0s"):
        code, said = r.run(*words)
        print("  %s gives %d: %s" % (" ".join(words), code, said))
        code == 0 or words[0] == "unpin" or broken("a command failed")
    return r.names().get(new[1], 0) > 0


print("== control: the two releases differ in their code")
move_pin((1, "pay-1.0"), (2, "pay-1.1")) or broken("the control failed")
print("== the two releases have the same code")
kept = move_pin((3, "pay-2.0"), (3, "pay-2.1"))
print("expected: pay-2.1 was pinned and never unpinned, so it stays\ngot:      it", "stays" if kept else "is dropped")
sys.exit(int(not kept))
