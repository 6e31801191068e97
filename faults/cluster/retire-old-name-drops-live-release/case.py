import os
import subprocess
import sys

from rig import JVM, Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()


def release(name, code):
    """A jar with the classes of one version of the code, and a page of its own. It is seeded."""
    folder = r.build(code)[-2]
    open(folder + "/banner.html", "w").write(name)
    jar = "%s/%s.jar" % (r.work, name)
    subprocess.run([os.environ["JAVA_HOME"] + "/bin/jar", "cfe", jar, "Shop", "-C", folder, "."], check=True)
    r.run("java", "--seed", "--batch", "--name", name, "--", *JVM, "-jar", jar, "1500")
    if r.run("await", "--name", name, "--timeout", "60s")[0]:
        broken(name + " was not seeded")
    return jar


def upgrade(old, old_code, new, new_code):
    release(old, old_code)
    jar = release(new, new_code)
    live = r.spawn(new, "java", "--name", new, "--", *JVM, "-jar", jar, "60000", "idle")
    until(lambda: "instances are warm" in r.run("status")[1], 50) or broken(new + " does not run")
    code, said = r.run("retire", old)
    print("retire %s:" % old, code, said)
    code == 0 or broken("the retire failed")
    left = r.names().get(new, 0)
    print("%s, which is running, has %d entries" % (new, left))
    live.kill()
    live.wait()
    return left


print("== control: a class changed between the releases")
upgrade("pay-1.0", 1, "pay-1.1", 2) or broken("the control failed")
print("== only a resource changed; expected: the running release keeps its entries")
sys.exit(int(upgrade("pay-2.0", 3, "pay-2.1", 3) == 0))
