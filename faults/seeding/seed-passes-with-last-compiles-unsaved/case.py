"""A short seeding run of a guest with many hot methods, on a near cache and on one 200 ms away."""
import re
import subprocess

from rig import JAVA, NEAR, WORK, Rig, case

METHODS, GROUP = 600, 50


def build(name):
    lines = ["public class Guest {", f'static final String NAME = "{name}";']
    for i in range(METHODS):
        steps = [f"s = s * {2 * (i + j) + 3} + (s >>> {j % 30 + 1}); if ((s & 4) == 0) s ^= {j};" for j in range(60)]
        lines += [f"static long m{i}(long s) {{", *steps, "return s; }"]
    for g in range(0, METHODS, GROUP):
        lines += [f"static long g{g}(long s) {{", *(f"s = m{i}(s);" for i in range(g, g + GROUP)), "return s; }"]
    lines += ["public static void main(String[] a) { long s = 1; for (int i = Integer.parseInt(a[0]); i > 0; i--) {"]
    lines += [*(f"s = g{g}(s);" for g in range(0, METHODS, GROUP)), "} System.out.println(s); } }"]
    (folder := WORK / name).mkdir()
    (folder / "Guest.java").write_text("\n".join(lines))
    subprocess.run([JAVA.with_name("javac"), "--release", "17", folder / "Guest.java"], check=True)
    return folder


def seed(rig, name, rounds):
    """Returns the exit status, and what the instance itself says is not saved."""
    run = rig.admin("run", "--seed", "--name", name, "-cp", build(name), "Guest", rounds)
    lacking = re.search(r"may not have seeded .*?: (.*)|seeding failed: (.*)", run.stderr)
    return run.returncode, lacking and (lacking[1] or lacking[2])


def main():
    rig = Rig(1, proxies=True)
    status, lacking = seed(rig, "near", 300)
    print(f"control, a near cache: exit {status}, not saved: {lacking}")
    assert status == 0
    if lacking:
        return True

    rig.shape([NEAR], rig.members, delay=0.1)
    print("expected, 200 ms from the cache: exit 0 with all saved, or exit 1")
    for rounds in 45, 80, 40:
        status, lacking = seed(rig, f"far{rounds}", rounds)
        print(f"got, after {rounds} rounds: exit {status}, not saved: {lacking}")
        if status == 0 and lacking:
            return True
    return False


case(main)
