import json
import subprocess
import time

import rig
from rig import FAR, NEAR

SERVICE = """
public class Depot {
  %s
  public static void main(String[] a) throws Exception {
    long sum = %d;
    for (int i = 0; i < 180; i++, Thread.sleep(30)) sum += boot(i);
    for (int i = 0; i < 20_000; i++) sum += step0(i);
    Thread.sleep(4000);
    System.out.println("up " + sum);
  }
}
"""


def build(t, release):
    """A service that is large enough for its seeder to store profiles."""
    forks = " ".join(f"if ((x >>> {i % 13 + 1} & 1) == 0) x = x * 31 + {i}; else x ^= x << 7;" for i in range(40))
    methods = [f"static long step{i}(long x) {{ x += {i}; {forks} return x; }}" for i in range(600)]
    calls = " ".join(f"s += step{i}(x);" for i in range(600))
    methods.append(f"static long boot(long x) {{ long s = 0; {calls} return s; }}")
    (folder := t.work / f"depot{release}").mkdir()
    (folder / "Depot.java").write_text(SERVICE % ("\n".join(methods), release))
    subprocess.run([rig.JAVA.with_name("javac"), folder / "Depot.java"], check=True)
    return ["-XX:+UseSerialGC", "-Xmx128m", "-cp", folder, "Depot"]


def seed(t, release, group):
    """Any partition heals once the service is up, so that the seeder can save its code."""
    options = ["--cache", t.cache(group), "--key-file", t.key, "--seed", "--name", f"depot-{release}"]
    line = [t.cli, "java", *options, "--stats", "stats.json", "--", *build(t, release)]
    seeder = rig.spawn(*line, cwd=t.work, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert seeder.stdout.readline().startswith(b"up"), "the service failed"
    t.heal()
    assert seeder.wait(180) == 0, "the seeder failed"
    stats = json.loads((t.work / "stats.json").read_text())
    assert stats["published_saved"], "the seeder saved nothing"
    return stats["profiles_inherited"]


def inherited(title, revokes, is_cut):
    t = rig.Rig(3, proxies=True)
    seed(t, 1, NEAR)
    time.sleep(2)
    if is_cut:
        t.shape([2, FAR], [0, 1, NEAR], cut=True)
        time.sleep(5)
        assert "cut off" in t.get(2, "/ready")[1], "the node does not say that it is cut off"
    if revokes:
        done = t.admin("revoke", "depot-1")
        assert done.returncode == 0, "revoke failed"
    count = seed(t, 2, FAR)
    print(f"== {title}\nexpected: profiles_inherited {'0' if revokes else 'over 0'}\ngot:      {count}", flush=True)
    t.close()
    return count


def main():
    assert inherited("control: nothing is revoked", False, False)
    assert not inherited("control: release 1 is revoked", True, False)
    return inherited("it is revoked, and release 2's seeder starts beside a cut-off node", True, True)


rig.case(main)
