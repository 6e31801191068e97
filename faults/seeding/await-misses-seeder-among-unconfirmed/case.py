import os
import signal
import subprocess
import sys

from rig import JVM, Rig, broken, until

r = Rig(sys.argv[1])
r.up()
source = os.path.dirname(os.path.abspath(__file__)) + "/../../lib/clients/Stepped.java"
subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", r.work + "/classes", source], check=True)
seeder = ["java", "--seed", "--batch", "--name", "case", "--", *JVM, "-cp", "classes", "Stepped"]


def ask(title):
    code, said = r.run("await", "--name", "case", "--timeout", "12s")
    print("%s: expected 1, got %d: %s" % (title, code, said))
    server.poll() is None or broken("the server has ended")
    return code


r.run(*seeder, "build")[0] == 0 or broken("the build step failed")
server = r.spawn("server", *seeder, "serve")
until(lambda: "waits for" in r.run("await", "--name", "case", "--timeout", "0s")[1], 60) or broken(
    "the server was not heard"
)
r.stop(2, signal.SIGKILL)
ask("control, one node is down") == 1 or broken("the control failed")
r.stop(1)
r.start(1)
until(lambda: "unconfirmed" in r.get(0, "/ready")[1], 60) or broken("node 0 says %s" % (r.get(0, "/ready"),))
print("/ready:", r.get(0, "/ready"), r.get(1, "/ready"))
sys.exit(int(ask("and another has restarted") == 0))
