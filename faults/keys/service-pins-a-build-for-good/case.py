import os
import sys

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
r.up()
r.run("keygen", "--service", "pay", r.work + "/pay.key")[0] and broken("keygen failed")


def can_retire(name, number):
    r.env["FLEETWARM_KEY_FILE"] = r.work + "/pay.key"
    r.fill(name, 1) == 50 or broken("nothing was saved")
    source = os.path.dirname(os.path.abspath(__file__)) + "/Pin.java"
    code, said = r.run(
        "-cp", home + "/lib/tools/*", source, name, str(number), launcher=os.environ["JAVA_HOME"] + "/bin/java"
    )
    code and broken(said)
    print("pay's pin with the number %d is %s; expected that the fleet key unpins and retires" % (number, said))
    r.env["FLEETWARM_KEY_FILE"] = r.key
    for command in "unpin", "retire":
        code, said = r.run(command, name)
        print("  %s: %d  %s" % (command, code, said))
    return name not in r.names()


can_retire("pay-1", 1) or broken("the control failed")
sys.exit(0 if can_retire("pay-2", 2**63 - 1) else 1)
