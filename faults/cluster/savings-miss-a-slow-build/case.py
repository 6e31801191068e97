"""Seven warm instances and seven controls. The warm ones do four times the work for a request, as slow code would.
An operator then has the build seeded again."""

import json
import re
import signal
import sys
import urllib.request

import fleet
from fleet import METHODS, Fleet, broken, until

# It answers 100 requests a second, and each takes so much of its thread's CPU time, however busy the machine is.
fleet.SERVICE = """
public class Mart {
  %s
  static volatile long served;
  static void tellCount(int port) {
    try (var server = new java.net.ServerSocket(port, 9, java.net.InetAddress.getLoopbackAddress())) {
      while (true) try (var caller = server.accept()) {
        caller.getInputStream().read(new byte[4096]);
        caller.getOutputStream().write(("HTTP/1.0 200 OK\\r\\n\\r\\n" + served).getBytes());
      }
    } catch (java.io.IOException e) { e.printStackTrace(); }
  }
  public static void main(String[] a) throws Exception {
    int port = Integer.getInteger("port", 0);
    if (port != 0) new Thread(() -> tellCount(port)).start();
    var threads = java.lang.management.ManagementFactory.getThreadMXBean();
    var answers = new java.io.FileOutputStream("/dev/null");
    long costNs = Long.getLong("cost", 500_000);
    long buys = buy();
    while (new java.io.File("traffic").length() == 0 && buy() == buys) Thread.sleep(100);
    long begun = System.nanoTime();
    for (;; Thread.sleep(100)) {
      for (; served < (System.nanoTime() - begun) / 10_000_000; served++) {
        for (long end = threads.getCurrentThreadCpuTime() + costNs; threads.getCurrentThreadCpuTime() < end; ) {
          if (buy() != buys) System.out.println("WRONG ANSWER");
        }
        if (port == 0) answers.write(new byte[50]);
      }
    }
  }
}
"""
f = Fleet(sys.argv[1])
r = f.rig
WARM, CONTROLS = ([f"{group}{i}" for i in range(7)] for group in ("warm", "control"))
counter = int(r.addresses[-1].split(":")[1]) + 1
gauges = f"127.0.0.1:{counter + 1}"


def savings():
    code, said = r.run("savings", "mart-1", "--json")
    return json.loads(said)["builds"][0] if code == 0 else broken(said)


def metric(node, name, label=""):
    lines = r.get(node, "/metrics")[1].splitlines()
    values = [
        line.split()[-1] for line in lines if line.startswith(f"fleetwarm_node_build_{name}{{") and f'{label}"' in line
    ]
    return float(values[0]) if values else None


def stage_is(stage):
    return all(metric(node, "repair", stage) == 1 for node in range(3))


def running_shared():
    """None until the instance serves its page and has first counted its code."""
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{gauges}/metrics").read()
    except OSError:
        return None
    line = re.search(rb"(?m)^\w+running_shared\S* (\S+)", page)
    return float(line[1]) if line else None


def is_slow(node):
    return metric(node, "slow") == 1 and 0.2 < (metric(node, "speed_ratio", "estimate") or 0) < 0.45


r.up()
f.send("buy")
f.start("seeder", "--auto-seed", "--name", "mart-1")
f.is_done("seeder") or broken("nothing was seeded")
f.stop("seeder")
f.expect("a build with no reports is unknown", savings()["verdict"] == "unknown")

r.stop(2, signal.SIGKILL)
f.send("")  # Or their own C2 would be there first.
for name in WARM:
    f.start(
        name, "--name", "mart-1", "--controls", "0", *["--metrics", gauges] * (name == WARM[0]), jvm=("-Dcost=2000000",)
    )
for name in CONTROLS:
    f.start(name, "--name", "mart-1", "--auto-seed", "--controls", "100")
f.start(
    "counted",
    "--name",
    "mart-1",
    "--controls",
    "0",
    "--counter",
    f"http://127.0.0.1:{counter}/",
    jvm=(f"-Dport={counter}",),
)
f.expect("the warm ones get code", until(lambda: all(f.installs(name, "buy") >= METHODS for name in WARM), 600))
until(running_shared, 600) or broken("no shared code runs")
f.send("buy")
until(lambda: metric(0, "measured_instances", "warm"), 600, 1) or broken("no instance reports")
r.start(2)
f.expect("a slow build is found, at about a quarter of the speed", until(lambda: is_slow(0), 600, 1), savings())
# A verdict is unknown again while starved instances fall behind their rate, so each look at it waits.
f.expect("the command says so too", until(lambda: "mart-1): slow" in r.run("savings")[1], 600, 1))
f.expect("it costs cores", until(lambda: savings()["figures"], 600, 1)["steady_cores"] < 0)

f.expect("a restarted node finds the same", until(lambda: is_slow(2), 600, 1))
f.expect(
    "and hears of all, also of one that only counts its requests",
    until(lambda: [metric(2, "measured_instances", group) for group in ("warm", "control")] == [8, 7], 600, 1),
)
f.expect("status counts the controls", until(lambda: "7  a control" in r.run("status")[1], 600, 1))
f.expect("no report changes the build", savings()["repair"] == "none")
f.expect("a warm instance keeps its code", running_shared() >= METHODS // 2)
for name in [*WARM, "counted"]:
    f.stop(name)
for name in CONTROLS:
    statistics = f.stop(name)
    f.expect(
        f"{name} is a control with no shared code", (statistics["control"], statistics["running_shared"]) == (1, 0)
    )
f.expect("an operator can ask", r.run("reseed", "mart-1")[0] == 0 and until(lambda: stage_is("reseed_asked"), 600))
for node in range(3):
    r.stop(node, signal.SIGKILL)
r.up()
f.expect("restarted nodes know that", "Its next starts seed it again" in r.run("status")[1])
f.start("asked", "--auto-seed", "--name", "mart-1")
f.expect("the next start seeds again", f.is_done("asked") and until(lambda: savings()["repair"] == "none", 600, 1))
f.finish()
