"""Counts the real starts that read their pack from one of two near nodes, with three 80 ms away.

Usage: near.py LAUNCHER [STARTS]
"""
import subprocess
import sys

from rig import HERE, JAVA, NEAR, WORK, Rig

starts = int(sys.argv[2]) if len(sys.argv) > 2 else 100
rig, near, far = Rig(5, proxies=True), [0, 1], [2, 3, 4]
subprocess.run([JAVA.with_name("javac"), "-d", WORK / "classes", HERE / "Prompt.java"], check=True)
java = ["--", "-Xmx128m", "-XX:+UseSerialGC", "-cp", WORK / "classes", "Prompt"]
rig.admin("java", "--seed", "--name", "prompt", *java)
rig.shape(far, [*near, NEAR], delay=0.04)


def sent() -> list[float]:
    return [sum(rig.metric(slot, "follow_bytes_total") for slot in slots) for slots in (near, far)]


sources = []
for _ in range(starts):
    before = sent()
    rig.admin("java", *java)
    sources.append(tuple(now > then for now, then in zip(sent(), before)))
print(f"of {starts} starts, {sources.count((True, False))} read only from a near node,", end=" ")
print(f"{sources.count((False, True))} only from a far one, and {sources.count((True, True))} were answered by both")
