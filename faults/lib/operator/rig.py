"""Real nodes, seeders and instances in a temporary folder, driven through the launcher."""
import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

SERVICE = """
public class Shop {
  static final int VERSION = %d;
  static long price(long x) { return (x * 31 + VERSION) ^ (x >>> 7); }
  static long basket(int n) { long s = 0; for (int i = 0; i < n; i++) s += price(s + i); return s; }
  public static void main(String[] a) throws Exception {
    long end = System.nanoTime() + Long.parseLong(a[0]) * 1_000_000, s = 0;
    boolean busy = a.length < 2;
    while (System.nanoTime() < end) {
      if (busy) for (int i = 0; i < 2000; i++) s += basket(50); else Thread.sleep(50);
      if (!busy && a[1].equals("slow")) s += basket(1);
    }
    System.out.println(s == 1 ? "" : "done");
  }
}
"""
JVM = ["-XX:+UseSerialGC", "-Xmx128m", "-XX:-CreateCoredumpOnCrash"]


def broken(why):
    print("the case could not run:", why)
    sys.exit(2)


def release(commit):
    """The launcher of an earlier release."""
    script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../release")
    launcher = subprocess.run([script, commit], stdout=subprocess.PIPE, text=True).stdout.strip()
    return launcher or broken(commit + " does not build")


def until(test, seconds, step=0.1):
    end = time.time() + seconds
    while True:
        value = test()
        if value or time.time() > end:
            return value
        time.sleep(step)


class Rig:
    def __init__(self, launcher, nodes=3, offset=0):
        self.launcher = os.path.abspath(launcher)
        self.work = tempfile.mkdtemp()
        first = int(os.environ.get("FIRST_PORT", 18700)) + offset
        self.addresses = ["127.0.0.1:%d" % (first + i) for i in range(nodes)]
        self.key = self.work + "/fleet.key"
        self.env = dict(os.environ, FLEETWARM_KEY_FILE=self.key, FLEETWARM_CACHE=",".join(self.addresses))
        self.nodes, self.children = {}, []
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        if self.run("keygen", self.key)[0]:
            broken("keygen failed")

    def close(self):
        for child in self.children:
            if child.poll() is None:
                child.kill()
                child.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.work, ignore_errors=True)

    def run(self, *words, launcher=None, timeout=180, **env):
        done = subprocess.run(
            [launcher or self.launcher, *words],
            env=dict(self.env, **env),
            cwd=self.work,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            timeout=timeout,
        )
        return done.returncode, done.stdout.strip()

    def spawn(self, log, *words, launcher=None, prefix=(), **env):
        child = subprocess.Popen(
            [*prefix, launcher or self.launcher, *words],
            env=dict(self.env, **env),
            cwd=self.work,
            stdin=subprocess.DEVNULL,
            stderr=subprocess.STDOUT,
            stdout=open("%s/%s.log" % (self.work, log), "a"),
            start_new_session=True,
        )
        self.children.append(child)
        return child

    def data(self, i):
        return "%s/data%d" % (self.work, i)

    def log(self, name):
        return open("%s/%s.log" % (self.work, name), errors="replace").read()

    def start(self, i, *more, **how):
        self.nodes[i] = self.spawn(
            "node%d" % i,
            "node",
            "--listen",
            self.addresses[i],
            "--peers",
            ",".join(self.addresses),
            "--data",
            self.data(i),
            *more,
            **how
        )

    def stop(self, i, sign=signal.SIGTERM):
        self.nodes[i].send_signal(sign)
        return self.nodes[i].wait()

    def get(self, i, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return 200, opener.open("http://%s%s" % (self.addresses[i], path), timeout=3).read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode().strip()
        except OSError as e:
            return 0, str(e)

    def ready(self, *which, seconds=40):
        which = which or range(len(self.addresses))
        return until(lambda: all(self.get(i, "/ready")[0] == 200 for i in which), seconds)

    def up(self, *more, **how):
        for i in range(len(self.addresses)):
            self.start(i, *more, **how)
        if not self.ready():
            broken("the nodes did not get ready: " + self.log("node0"))

    def build(self, version):
        """The arguments of java for one build of a tiny service."""
        folder = "%s/build%d" % (self.work, version)
        if not os.path.isdir(folder):
            os.mkdir(folder)
            open(folder + "/Shop.java", "w").write(SERVICE % version)
            javac = os.environ["JAVA_HOME"] + "/bin/javac"
            if subprocess.run([javac, "--release", "17", "-d", folder, folder + "/Shop.java"]).returncode:
                broken("javac failed")
        return [*JVM, "-cp", folder, "Shop"]

    def seed(self, version, name, *options, **how):
        naming = ["--name", name] if name else []
        return self.run("java", "--seed", *naming, *options, "--", *self.build(version), "1500", **how)

    def instance(self, version, ms=2000, **how):
        """Runs an instance to its end, and gives its statistics."""
        stats = self.work + "/stats.json"
        code, said = self.run("java", "--stats", stats, "--", *self.build(version), str(ms), **how)
        return dict(json.load(open(stats)), exit=code, said=said)

    def status(self, **how):
        said = self.run("status", "--json", **how)[1]
        return json.JSONDecoder().raw_decode(said[said.index("{") :])[0]

    def names(self, **how):
        """The entries of each named build."""
        return {name: build["entries"] for build in self.status(**how)["builds"] for name in build["names"]}

    def fill(self, name, megabytes):
        """Saves a build of about that size, and gives the number of saved entries."""
        home = os.path.dirname(self.launcher)
        home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
        source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Fill.java")
        said = self.run(
            "-Xmx256m",
            "-cp",
            home + "/lib/tools/*",
            source,
            name,
            str(megabytes),
            launcher=os.environ["JAVA_HOME"] + "/bin/java",
        )[1]
        return int(said.split()[-1]) if said.split()[-1].isdigit() else broken(said)
