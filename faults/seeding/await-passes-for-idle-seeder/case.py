import os
import subprocess
import sys
import time

from rig import JVM, Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
os.mkdir(r.work + "/api")
open(r.work + "/api/Api.java", "w").write(
    """
import java.util.*;
import java.util.concurrent.*;
public class Api {
  static final Map<Integer, Long> expiries = new ConcurrentHashMap<>();
  static String handle(String request) { return request.toUpperCase(); }
  public static void main(String[] a) throws Exception {
    for (int i = 0; i < 500_000; i++) expiries.put(i, Long.MAX_VALUE - i);
    if (a[0].equals("timer")) {
      Executors.newScheduledThreadPool(1).scheduleWithFixedDelay(
          () -> { long now = System.nanoTime(); expiries.values().removeIf(at -> at < now); },
          0, 50, TimeUnit.MILLISECONDS);
    }
    Thread.sleep(600_000); // No request ever comes.
  }
}"""
)
subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", r.work + "/api", r.work + "/api/Api.java"])
for name in "quiet", "timer":
    r.spawn(name, "java", "--seed", "--name", name, "--", *JVM, "-cp", "api", "Api", name)
began = time.time()
code, said = r.run("await", "--name", "timer", "--timeout", "100s", "--percent", "80")  # 95 takes minutes.
took = time.time() - began
control, told = r.run("await", "--name", "quiet", "--timeout", "0s", "--percent", "80")
print("== control: no traffic and no timer\nawait gives %d: %s" % (control, told))
if control != 1 or not {"quiet", "timer"} <= set(r.names()):
    broken("the control failed")
print("== no traffic, and a timer that sweeps a cache")
print("expected: await gives 1\ngot:      await gives %d after %.0f s: %s" % (code, took, said))
sys.exit(int(code == 0))
