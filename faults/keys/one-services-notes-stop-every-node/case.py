import os
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
r.up()
r.run("keygen", "--service", "shop", r.work + "/shop.key")[0] and broken("keygen failed")
r.fill("pay-1", 1)


def publish(size):
    source = os.path.dirname(os.path.abspath(__file__)) + "/Notes.java"
    java = os.environ["JAVA_HOME"] + "/bin/java"
    code, said = r.run(
        "-cp", home + "/lib/tools/*", source, str(size), launcher=java, FLEETWARM_KEY_FILE=r.work + "/shop.key"
    )
    code and broken(said)
    print("shop publishes notes with a text of %d bytes: %s" % (size, said))


def survives(title):
    code = r.run("status")[0]
    time.sleep(2)
    exits = [r.nodes[i].poll() for i in range(3)]
    print("  %s; expected status 0 and no exits, got %d and %s" % (title, code, exits))
    return code == 0 and exits == [None] * 3


publish(10)
survives("control") or broken("the control failed")
publish(2_000_000)
if survives("then 'status'"):
    sys.exit(0)
for i in range(3):
    if r.nodes[i].poll() is not None:
        r.start(i)
r.ready()
survives("'status' after a restart")
print("  " + r.log("node0").splitlines()[-1])
sys.exit(1)
