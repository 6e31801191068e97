import itertools
import os
import signal
import subprocess
import sys
import time

from fleet import methods
from rig import JVM, Rig, broken, until

# Its rules stand for code that is made from settings, such as compiled pages, so no seeder shares them.
SERVICE = """
public class Mart {
  %s
  public static void main(String[] a) throws Exception {
    java.net.URL[] folder = {new java.io.File("rules").toURI().toURL()};
    var rules = (java.util.function.LongSupplier) new java.net.URLClassLoader(folder).loadClass("Rules").getConstructor().newInstance();
    for (long first = buy() + rules.getAsLong();; Thread.sleep(25)) {
      for (int i = 0; i < 6000; i++) if (buy() + rules.getAsLong() != first) System.out.println("WRONG ANSWER");
    }
  }
}
""" % methods(
    "buy"
)
RULES = (
    "public class Rules implements java.util.function.LongSupplier { %s public long getAsLong() { return rule(); } }"
    % methods("rule")
)
rig = Rig(sys.argv[1])
for folder, name, text in ("mart", "Mart", SERVICE), ("rules", "Rules", RULES):
    open(f"{rig.work}/{name}.java", "w").write(text)
    if subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", folder, name + ".java"], cwd=rig.work).returncode:
        broken("javac failed")
rig.up()
numbers = itertools.count()


def start():
    name = f"mart{next(numbers)}"
    return name, rig.spawn(name, "java", "--auto-seed", "--not-code", "rules", "--", *JVM, "-cp", "mart", "Mart")


def chosen_among_new_starts(title):
    started = [start() for _ in range(2)]
    for _ in range(10):
        time.sleep(3)
        if len(started) > 4:
            started[-5][1].kill()
        started.append(start())
    time.sleep(3)
    for _, child in started:
        child.kill()
    chosen = sum("was chosen" in rig.log(name) for name, _ in started)
    print(
        f"== {title}\nexpected: none of {len(started)} starts with the seeder's own traffic seeds\ngot:      {chosen} did",
        flush=True,
    )
    return chosen


first, child = start()
if not until(lambda: "has saved the code" in rig.log(first), 120):
    broken("the first seeder does not finish")
child.terminate()
child.wait()
if chosen_among_new_starts("control: the build is finished"):
    broken("it is seeded again without a restart too")
for node in range(3):
    rig.stop(node, signal.SIGTERM)
    rig.start(node)
    if not rig.ready():
        broken("a node did not come back")
time.sleep(5)
sys.exit(1 if chosen_among_new_starts("after the nodes have restarted in turn") else 0)
