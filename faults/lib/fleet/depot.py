"""A service that is large enough for its seeders to profile it. A file's length sets its traffic."""

import json
import os
import signal
import subprocess

import fleet  # noqa: F401
from rig import JVM, broken

KINDS = ("", "buy", "sell")
SERVICE = """
public class Depot {
  static final int RELEASE = %d;
  %s
  public static void main(String[] a) throws Exception {
    long sum = RELEASE;
    for (int i = 0; i < 180; i++, Thread.sleep(30)) sum += boot(i);
    for (int i = 0; i < 20_000; i++) sum += parse0(i);
    %s
    long buys = buy(1), sells = sell(1);
    System.out.println("up " + sum);
    java.io.File file = new java.io.File("traffic");
    for (long traffic; (traffic = file.length()) < 3; Thread.sleep(25)) {
      for (int left = traffic == 0 ? 0 : 10_000; left > 0; left--) {
        if (traffic == 1 ? buy(1) != buys : sell(1) != sells) System.out.println("WRONG ANSWER");
      }
    }
  }
}
"""


def methods(kind, count, step):
    steps = " ".join(step.format(i=i, odd=2 * i + 3, shift=i % 13 + 1) for i in range(40))
    bodies = [f"static long {kind}{i}(long x) {{ x += {i}; {steps} return x; }}" for i in range(count)]
    calls = " ".join(f"s += {kind}{i}(x);" for i in range(count))
    return "\n".join([*bodies, f"static long {kind}(long x) {{ long s = 0; {calls} return s; }}"])


class Depot:
    def __init__(self, rig, after_boot=""):
        self.rig, self.after_boot, self.running = rig, after_boot, {}
        self.send("")

    def build(self, release):
        folder = f"{self.rig.work}/depot{release}"
        if not os.path.isdir(folder):
            os.mkdir(folder)
            plain, forked = (
                "x = x * {odd} ^ x >>> {shift};",
                "if ((x >>> {shift} & 1) == 0) x = x * 31 + {i}; else x ^= x << 7;",
            )
            parts = [
                methods("boot", 600, forked),
                methods("parse", 1, plain),
                methods("buy", 12, plain),
                methods("sell", 12, plain),
            ]
            with open(folder + "/Depot.java", "w") as source:
                source.write(SERVICE % (release, "\n".join(parts), self.after_boot))
            if subprocess.run(
                [os.environ["JAVA_HOME"] + "/bin/javac", "-d", folder, folder + "/Depot.java"]
            ).returncode:
                broken("javac failed")
        return [*JVM, "-cp", folder, "Depot"]

    def send(self, kind):
        with open(self.rig.work + "/next", "w") as file:
            file.write("." * KINDS.index(kind))
        os.replace(self.rig.work + "/next", self.rig.work + "/traffic")

    def start(self, name, *options, release=1):
        words = [
            "java",
            "--auto-seed",
            "--name",
            f"depot-{release}",
            *options,
            "--stats",
            name + ".json",
            "--",
            *self.build(release),
        ]
        self.running[name] = self.rig.spawn(name, *words)

    def said(self, text, *names):
        return [name for name in names if text in self.rig.log(name)]

    def seeders(self, *names):
        return self.said("was chosen to seed", *names)

    def stop(self, name, sign=signal.SIGTERM):
        self.running[name].send_signal(sign)
        self.running.pop(name).wait()
        path = f"{self.rig.work}/{name}.json"
        return json.load(open(path)) if os.path.exists(path) and os.path.getsize(path) else {}
