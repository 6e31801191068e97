import fcntl
import os
import signal
import subprocess
import sys
import time

import fleet  # noqa: F401
from rig import JVM, Rig, broken, until

# Its logger is a daemon thread, as an asynchronous one is, so a stalled log holds up neither its work nor its exit.
SERVICE = """
public class Till {
  static long price(long x) { return (x * 31 + 7) ^ (x >>> 7); }
  static long basket(int n) { long s = 0; for (int i = 0; i < n; i++) s += price(s + i); return s; }
  static volatile long total;
  public static void main(String[] a) throws Exception {
    Thread.ofPlatform().daemon().start(() -> {
      for (;; java.util.concurrent.locks.LockSupport.parkNanos(2_000_000)) System.err.println("total " + total);
    });
    while (true) total += basket(50);
  }
}
"""
rig = Rig(sys.argv[1], nodes=1)
open(rig.work + "/Till.java", "w").write(SERVICE)
if subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", "till", "Till.java"], cwd=rig.work).returncode:
    broken("javac failed")
rig.up()


def exit_after_sigterm(title, java, awaited, stalls_s):
    """The log is read until it has the awaited text, and then not for so long. Gives the seconds until that text."""
    ours, theirs = os.pipe()
    fcntl.fcntl(ours, fcntl.F_SETFL, os.O_NONBLOCK)
    child = subprocess.Popen(
        [*java, *JVM, "-cp", "till", "Till"], env=rig.env, cwd=rig.work, stdin=subprocess.DEVNULL, stderr=theirs
    )
    rig.children.append(child)
    os.close(theirs)
    log, start = bytearray(), time.time()

    def has_text():
        try:
            log.extend(os.read(ours, 1 << 20))
        except BlockingIOError:
            pass
        return awaited.encode() in log

    if not until(has_text, 90):
        broken(f"{title}: it never said '{awaited}'")
    took = time.time() - start
    time.sleep(stalls_s)
    child.send_signal(signal.SIGTERM)
    start = time.time()
    until(lambda: child.poll() is not None, 30)
    ended = child.poll() is not None
    print("==", title)
    print("expected: exit 143 within about 6 s of SIGTERM")
    print(
        "got:     ",
        f"exit {child.returncode}" if ended else "still running",
        f"after {time.time() - start:.1f} s",
        flush=True,
    )
    child.kill()
    return ended and took


seeder = [rig.launcher, "java", "--auto-seed", "--cohort"]
if not exit_after_sigterm(
    "control: plain java, whose log has stalled", [os.environ["JAVA_HOME"] + "/bin/java"], "total", 10
):
    broken("plain java does not exit")
finishes_s = exit_after_sigterm("control: a seeder whose log is read", [*seeder, "a", "--"], "has saved the code", 0)
if not finishes_s:
    broken("a seeder does not exit")
sys.exit(
    0
    if exit_after_sigterm("a seeder whose log has stalled", [*seeder, "b", "--"], "was chosen", finishes_s + 12)
    else 1
)
