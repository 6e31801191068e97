import os
import sys
import time
from pathlib import Path

from rig import Rig, broken, until

BIN = os.environ["JAVA_HOME"] + "/bin/"
TILL = [os.environ.get("COLLECTOR", "-XX:+UseG1GC"), "-Xmx32m", "-cp", "till", "Till"]
r = Rig(sys.argv[1], nodes=1)
r.up()
stop = Path(r.work, "stop")
stop.touch()
r.run("-d", "till", str(Path(__file__).resolve().with_name("Till.java")), launcher=BIN + "javac")
r.run("java", "--seed", "--", *TILL, "50000000", "rests")


def status_of_an_instance(hook):
    stop.unlink()
    child = r.spawn(hook, "java", "--", "-Xlog:nmethod+install", *TILL, "20", hook)

    def has_code():
        return any(") Till.price(" in line and "entry point" in line for line in r.log(hook).splitlines())

    until(has_code, 30) or broken("the instance took no code")
    time.sleep(1)
    stop.touch()
    until(lambda: child.poll() is not None, 45)
    print(f"== the hook {hook}\nexpected: status 3\ngot:      status {child.poll()}, within 45 s")
    return child.poll()


r.run(*TILL, "20", "fills", launcher=BIN + "java")[0] == 3 or broken("plain java ends otherwise")
status_of_an_instance("rests") == 3 or broken("the control failed")
sys.exit(int(status_of_an_instance("fills") != 3))
