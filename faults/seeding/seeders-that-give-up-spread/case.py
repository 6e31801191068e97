import os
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


def start(name):
    rig.spawn(name, "java", "--auto-seed", "--name", "host-1", "--", *JVM, "-cp", "host", "Host")


def chosen(names):
    return [name for name in names if "was chosen to seed" in rig.log(name)]


def followers():
    lines = rig.get(0, "/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("fleetwarm_node_instances"))


for name in "ab":
    start(name)
if not until(lambda: len(chosen("ab")) == 2, 60):
    broken("the first two do not seed")
start("c")
if not until(lambda: followers() >= 3, 90, 1):
    broken("the third does not follow the node")
time.sleep(10)
if chosen("c"):
    broken("the third seeds at once")
open(rig.work + "/load", "w").close()
if not until(lambda: all("not seeding" in rig.log(name) for name in "ab"), 90):
    broken("the seeders go on after a class from outside the build")
spread = until(lambda: chosen("c"), 25)
start("d")
is_replaced = until(lambda: chosen("d"), 60)
print("expected: the running instance is not chosen, but the next start is")
print("got:      chosen are", chosen("cd"))
sys.exit(0 if is_replaced and not spread else 1)
