import os
import re
import subprocess
import sys
import time

import fleet  # noqa: F401
from rig import JVM, Rig, broken, until

SERVICE = """
public class Host {
  public static void main(String[] a) throws Exception {
    while (!new java.io.File("load").exists()) Thread.sleep(50);
    java.net.URL[] plugins = {new java.io.File("plugins").toURI().toURL()};
    System.out.println(new java.net.URLClassLoader(plugins).loadClass("Plugin"));
    Thread.sleep(600_000);
  }
}
"""
rig = Rig(sys.argv[1], nodes=1)
for folder, name, text in ("host", "Host", SERVICE), ("plugins", "Plugin", "public class Plugin {}"):
    open(f"{rig.work}/{name}.java", "w").write(text)
    if subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", folder, name + ".java"], cwd=rig.work).returncode:
        broken("javac failed")
rig.up()


def counted():
    return sum(map(int, re.findall(r"^ +(\d+) +seeding$", rig.run("status")[1], re.M)))


for name in "ab":
    rig.spawn(name, "java", "--auto-seed", "--name", "host-1", "--", *JVM, "-cp", "host", "Host")
if not until(lambda: counted() == 2, 60, 1):
    broken("status does not count the two seeders")
print("== control: two chosen seeders at work\nexpected: status counts 2 as seeding\ngot:      2")
open(rig.work + "/load", "w").close()
if not until(lambda: all("not seeding" in rig.log(name) for name in "ab"), 30):
    print("the seeders go on after a class from outside the build")
    sys.exit(0)
time.sleep(20)
until(lambda: counted() == 0, 25, 2)
print("== both have said 'not seeding', for a class from outside the build")
print("expected: status counts 0 as seeding after 45 s, as its counts are at most 20 s old")
wrong = counted()
print("got:     ", wrong)
print(rig.run("status")[1].split("\n\n")[-1])
print(
    *[line for line in rig.get(0, "/metrics")[1].splitlines() if line.startswith("fleetwarm_node_instances")], sep="\n"
)
sys.exit(1 if wrong else 0)
