"""A fleet of real JVMs that all have one command, on a service whose traffic a file sets."""

import json
import os
import signal
import subprocess
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../operator"))
from rig import JVM, Rig, broken, until  # noqa: E402

KINDS = ("buy", "sell")
TRAFFIC = ("", "buy slowly", "sell slowly", "buy", "sell", "spin")
METHODS = 12
CENSUS = os.path.join(os.path.dirname(__file__), "../../agent/agent-threads-start-jdk-classes/census.py")
CHOSEN = "was chosen to seed"

# It checks each answer against the first, which the interpreter gave.
SERVICE = """
public class Mart {
  %s
  static long serve(boolean isBuy) { return isBuy ? buy() : sell(); }
  static long spin(long rounds) { long x = 1; while (rounds-- > 0) x = x * 31 ^ x >>> 7; return x; }
  public static void main(String[] a) throws Exception {
    long buys = buy(), sells = sell();
    java.io.File file = new java.io.File("traffic");
    for (;; Thread.sleep(25)) {
      long traffic = file.length();
      if (traffic == 5) {
        System.out.println("spinning");
        spin(Long.MAX_VALUE);
      }
      boolean isBuy = traffic %% 2 == 1;
      for (int left = traffic == 0 ? 0 : traffic <= 2 ? 1 : 20_000; left > 0; left--) {
        if (serve(isBuy) != (isBuy ? buys : sells)) System.out.println("WRONG ANSWER");
        spin(9);
      }
    }
  }
}
"""


def methods(kind: str) -> str:
    """Each is too long to be inlined, and so gets an entry of its own."""
    steps = " ".join(f"x = x * {2 * i + 3} ^ x >>> {i % 13 + 1};" for i in range(40))
    bodies = [f"static long {kind}{i}(long x) {{ x += {i}; {steps} return x; }}" for i in range(METHODS)]
    calls = " + ".join(f"{kind}{i}({i})" for i in range(METHODS))
    return "\n".join([*bodies, f"static long {kind}() {{ return {calls}; }}"])


class Fleet:
    def __init__(self, launcher: str, nodes: int = 3) -> None:
        self.rig = Rig(launcher, nodes)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.wrong = 0
        self.jvm = [*JVM, "-agentlib:instrument=idle.jar"]
        with open(self.rig.work + "/Mart.java", "w") as source:
            source.write(SERVICE % "\n".join(map(methods, KINDS)))
        # Only beside another agent must ours load no class of the JDK.
        with open(self.rig.work + "/Idle.java", "w") as source:
            source.write("public class Idle { public static void premain(String option) {} }")
        with open(self.rig.work + "/manifest", "w") as manifest:
            manifest.write("Premain-Class: Idle\n")
        for tool, *words in (
            ("javac", "-d", "mart", "Mart.java", "Idle.java"),
            ("jar", "cfm", "idle.jar", "manifest", "-C", "mart", "Idle.class"),
        ):
            if subprocess.run([f"{os.environ['JAVA_HOME']}/bin/{tool}", *words], cwd=self.rig.work).returncode:
                broken(tool + " failed")
        self.send("")

    def send(self, kind: str) -> None:
        """From now on all instances get this traffic, which the file's length tells them."""
        with open(self.rig.work + "/next", "w") as file:
            file.write("." * TRAFFIC.index(kind))
        os.replace(self.rig.work + "/next", self.rig.work + "/traffic")

    def start(self, name: str, *options: str, jvm: tuple[str, ...] = ()) -> None:
        log = f"-Xlog:nmethod+install:file={name}.installs:none:filecount=0"
        classes = f"-Xlog:class+init,class+load:file={name}.classes:tid:filecount=0"
        java = [*self.jvm, *jvm, log, classes, "-cp", "mart", "Mart"]
        words = ["java", *options, "--stats", name + ".json", "--", *java]
        self.running[name] = self.rig.spawn(name, *words)

    def seeders(self, *names: str) -> list[str]:
        """Those of the named or the running instances that have said that they seed."""
        return [name for name in names or self.running if CHOSEN in self.rig.log(name)]

    def is_done(self, name: str) -> bool:
        return bool(until(lambda: "has saved the code" in self.rig.log(name), 300))

    def installs(self, name: str, kind: str) -> int:
        """How often cached code has gone in for one of this kind's methods, by HotSpot's own log."""
        path = f"{self.rig.work}/{name}.installs"
        with open(path if os.path.exists(path) else os.devnull) as log:
            return sum(f") Mart.{kind}" in line and "entry point" in line for line in log)

    def starts_warm(self, name: str, kind: str, *options: str) -> bool:
        """Under slow traffic, so that its own C2 is not there first."""
        self.send(kind + " slowly")
        self.start(name, *options)
        return bool(until(lambda: self.installs(name, kind) >= METHODS, 60)) and not self.seeders(name)

    def stop(self, name: str) -> dict[str, object]:
        """Gives its statistics."""
        self.running[name].send_signal(signal.SIGTERM)
        self.running.pop(name).wait()
        self.expect(f"{name} gave right answers", "WRONG" not in self.rig.log(name))
        loaded = self.rig.run(CENSUS, name + ".classes", launcher=sys.executable)[1]
        self.expect("and its agent's threads loaded no class of the JDK", not loaded, loaded)
        with open(f"{self.rig.work}/{name}.json") as file:
            return dict(json.load(file))

    def kill(self, name: str) -> None:
        self.running[name].kill()
        self.running.pop(name).wait()

    def expect(self, what: str, holds: object, got: object = "") -> None:
        print("right:" if holds else "WRONG:", what, got, flush=True)
        self.wrong |= not holds

    def finish(self) -> None:
        for name in list(self.running):
            self.stop(name)
        sys.exit(self.wrong)
