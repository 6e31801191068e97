import os
import shutil
import signal
import subprocess
import sys
import time

from rig import JVM, Rig, broken, until

r = Rig(sys.argv[1], nodes=3)
r.up()
os.mkdir(r.work + "/job")
open(r.work + "/job/Job.java", "w").write(
    """
import java.util.*;
public class Job {
  static int price(int i) { return String.format("%d of %x", i, i).split(" ").length; }
  public static void main(String[] a) throws Exception {
    while (!new java.io.File(a[0] + ".start").exists()) Thread.sleep(50);
    int sum = 0;
    for (int i = 0; i < 100_000; i++) sum += price(i);
    System.out.println("worked " + sum);
    while (!new java.io.File(a[0] + ".end").exists()) Thread.sleep(50);
  }
}"""
)
subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", r.work + "/job", r.work + "/job/Job.java"])


def tell(name, step):
    open("%s/%s.%s" % (r.work, name, step), "w").close()


def outlive(name, flag, lose):
    """Two nodes save the job's code and restart, with or without their disks. Then the job ends."""
    job = r.spawn(name, "java", "--seed", "--batch", "--name", name, "--", flag, *JVM, "-cp", "job", "Job", name)
    until(lambda: name in r.names(FLEETWARM_CACHE=r.addresses[2]), 40) or broken("the job has no name")
    r.stop(2)
    before = r.names()[name]
    tell(name, "start")
    until(lambda: "worked" in r.log(name) and r.names()[name] > before + 20, 60) or broken("nothing was saved")
    time.sleep(1)
    for i in 0, 1:
        r.stop(i, signal.SIGKILL)
        if lose:
            shutil.rmtree(r.data(i))
    r.up(*(["--accept-loss"] if lose else []))
    tell(name, "end")
    job.wait() == 0 or broken(r.log(name))
    return r.run("await", "--name", name, "--timeout", "0s")


code, said = outlive("kept", "-XX:MaxInlineLevel=13", False)
print("== control: the nodes keep their disks\nawait gives %d: %s" % (code, said))
code == 0 or broken("the control failed")
code, said = outlive("lost", "-XX:MaxInlineLevel=14", True)
print("== they lose them\nexpected: await gives 1\ngot:      await gives %d: %s" % (code, said))
sys.exit(int(code == 0))
