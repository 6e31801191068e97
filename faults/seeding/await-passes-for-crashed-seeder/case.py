import os
import subprocess
import sys

from rig import JVM, Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
os.mkdir(r.work + "/api")
open(r.work + "/api/Api.java", "w").write(
    """
public class Api {
  public static void main(String[] a) throws Exception {
    new java.util.Properties().load(new java.io.FileInputStream(a[0]));
    Thread.sleep(60_000); // Waits for traffic.
  }
}"""
)
subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", r.work + "/api", r.work + "/api/Api.java"])
open(r.work + "/api.properties", "w").close()


def deploy(name, settings):
    seeder = r.spawn(name, "java", "--seed", "--batch", "--name", name, "--", *JVM, "-cp", "api", "Api", settings)
    code, said = r.run("await", "--name", name, "--timeout", "15s")
    return seeder, code, said


seeder, code, said = deploy("idle", "api.properties")
print("== control: the seeder starts and gets no traffic\nawait gives %d: %s" % (code, said))
if code != 1 or seeder.poll() is not None or "idle" not in r.names():
    broken("the control failed")
seeder.kill()
r.run("retire", "idle")

seeder, code, said = deploy("v2", "missing.properties")
print("== the seeder fails in its first line, with status %s\n%s" % (seeder.wait(), r.log("v2").split("\n")[0]))
print("expected: await gives 1\ngot:      await gives %d: %s" % (code, said))
sys.exit(int(code == 0))
