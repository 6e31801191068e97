"""Seven warm instances and seven controls get the same requests at the same rate. Their seeder has seen both kinds.
The kernel's count of their CPU time tells which are faster."""

import json
import os
import statistics
import subprocess
import sys
import time

from rig import JVM, Rig, broken, until

RULES = 400
SERVICE = """
public class Desk {
  interface Rule { long apply(long x); }
  %s
  static final Rule[] RULES = {%s};
  static long price(long x) { for (int i = 0; i < 500; i++) x = x * 31 ^ x >>> 7; return x; }
  static long quote(long x, int items) { while (items-- > 0) x += price(x); return x; }
  // An audit prices twice as much, and applies ten rules. Some rules are much rarer than others.
  static long audit(long x, int items, java.util.SplittableRandom lot, boolean evenly) {
    for (int i = 0; i < 10; i++) {
      x += RULES[evenly ? lot.nextInt(RULES.length) : (int) Math.pow(RULES.length, lot.nextDouble())].apply(x);
    }
    return quote(x, 2 * items);
  }
  static long serve(int requests, boolean audits, boolean isSeeder, java.util.SplittableRandom lot, java.io.OutputStream out)
      throws Exception {
    long x = 1;
    for (int items = isSeeder ? 20 : 300; requests > 0; requests--) {
      x = audits ? audit(x, items, lot, isSeeder && lot.nextBoolean()) : quote(x, items);
      out.write(new byte[50]);
    }
    return x;
  }
  public static void main(String[] a) throws Exception {
    var out = new java.io.FileOutputStream("/dev/null");
    var lot = new java.util.SplittableRandom();
    var mix = new java.io.File("audits");
    boolean isSeeder = a.length > 0;
    for (long begun = System.nanoTime(), served = 0; ; Thread.sleep(isSeeder ? 1 : 50)) {
      int due = isSeeder ? 100 : (int) ((System.nanoTime() - begun) / 5_000_000 - served);
      serve(due, isSeeder ? lot.nextBoolean() : mix.exists(), isSeeder, lot, out);
      served += due;
    }
  }
}
"""
STEPS = " ".join(f"x = x * {2 * i + 3} ^ x >>> {i % 13 + 1};" for i in range(30))
RULE = "static class R%d implements Rule { public long apply(long x) { for (int i = 0; i < 25; i++) { x += %d; %s } return x; } }"

r = Rig(sys.argv[1], 3)
with open(r.work + "/Desk.java", "w") as source:
    rules = "\n".join(RULE % (i, i, STEPS) for i in range(RULES))
    source.write(SERVICE % (rules, ", ".join(f"new R{i}()" for i in range(RULES))))
if subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", "desk", "Desk.java"], cwd=r.work).returncode:
    broken("javac failed")


def start(name, controls, *arguments):
    words = ["java", "--auto-seed", "--name", "desk-1", "--controls", controls, "--", *JVM, "-cp", "desk", "Desk"]
    return r.spawn(name, *words, *arguments)


def savings():
    code, said = r.run("savings", "desk-1", "--json")
    return json.loads(said)["builds"][0] if code == 0 else broken(said)


def counts(process):
    with open(f"/proc/{process.pid}/stat") as stat, open(f"/proc/{process.pid}/io") as io:
        fields = stat.read().rsplit(")", 1)[1].split()
        written = next(int(line.split()[1]) for line in io if line.startswith("wchar"))
    return int(fields[11]) + int(fields[12]), written


def watch(title, seconds, is_over):
    """Gives the last answer of 'savings', the verdicts on the way, and the true speed meanwhile in percent."""
    before, verdicts, end = [counts(each) for each in warm + controls], set(), time.time() + seconds
    while True:
        time.sleep(5)
        said = savings()
        verdicts.add(said["verdict"])
        if is_over(said) or time.time() > end:
            break
    after = [counts(each) for each in warm + controls]
    costs = [(new[0] - old[0]) / (new[1] - old[1]) for old, new in zip(before, after)]
    speed = 100 * statistics.median(costs[len(warm) :]) / statistics.median(costs[: len(warm)])
    print(f"== {title}\nby the kernel, the warm ones ran at {speed:.0f}% of the controls' speed")
    print(r.run("savings", "desk-1")[1], flush=True)
    return said, verdicts, speed


r.up()
seeder = start("seeder", "0", "all")
until(lambda: "has saved the code" in r.log("seeder"), 200) or broken("nothing was seeded: " + r.log("seeder"))
seeder.terminate()
seeder.wait()
warm = [start(f"warm{i}", "0") for i in range(7)]
controls = [start(f"control{i}", "100") for i in range(7)]
time.sleep(15)

said, verdicts, _ = watch("the control: quotes only", 240, lambda said: said["figures"])
if not said["figures"] or "slow" in verdicts:
    broken("the control has no figures, or is slow")

open(r.work + "/audits", "w").close()
said, verdicts, speed = watch("all instances get audits", 300, lambda said: said["repair"] != "none")
if speed < 90:
    broken("the build is really slow")
told = until(lambda: any("hands it over" in r.log(f"warm{i}") for i in range(7)), 40 * (said["repair"] != "none"))
print("expected: never slow, the repair is none, handing over: False")
print(
    f"got:      {'slow' if 'slow' in verdicts else 'never slow'}, the repair is {said['repair']}, handing over: {told}"
)
sys.exit(int("slow" in verdicts or said["repair"] != "none"))
