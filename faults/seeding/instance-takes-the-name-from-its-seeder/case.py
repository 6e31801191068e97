import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
r.seed(1, "v42", "--batch")


def after_instance(*flags):
    """An instance, and no seeder, with the name as in docs/launcher.md, Ways in."""
    code, said = r.run("java", "--name", "v42", "--", *flags, *r.build(1), "4000", "idle")
    code == 0 or broken(said)
    codes = []
    for words in ("await", "--name", "v42", "--timeout", "1s"), ("inspect", "--name", "v42", "Shop"), ("pin", "v42"):
        code, said = r.run(*words)
        print("  %s gives %d: %.200s" % (words[0], code, said.splitlines()[0]))
        codes.append(code)
    return codes


print("== control: an instance of the seeded build")
after_instance() == [0, 0, 0] or broken("the control failed")
print("== an instance with one flag more\nexpected: await takes the build whose seeder started last, and gives 0")
sys.exit(int(after_instance("-XX:MaxInlineLevel=14")[0] != 0))
