"""Prints the JDK's classes that the agent's threads have loaded, or whose initializers they ran, by the JVM's log."""
import bisect
import re
import sys

with open(sys.argv[1], errors="replace") as file:
    log = file.read()
namings = {}
for line in re.finditer(r'^\[(\d+) *\].* by thread "(.*)"', log, re.M):
    namings.setdefault(line[1], []).append((line.start(), line[2]))
if ' by thread "fleetwarm-gate"' not in log:
    sys.exit("the log names no thread of the agent")


def thread_of(line):
    """The kernel gives the id of a thread that has ended to another, so the next line that names one counts."""
    named = namings.get(line[1], [(0, "")])
    return named[min(bisect.bisect_left(named, (line.start(), "")), len(named) - 1)][1]


for deed, pattern in [("loaded", r"([^ /]+) source:"), ("started", r"\d+ Initializing '([^'+]+)' ")]:
    for line in re.finditer(r"^\[(\d+) *\] " + pattern, log, re.M):
        if thread_of(line).startswith("fleetwarm-") and not re.match(
            "fleetwarm|org.objectweb|org.bouncycastle", line[2]
        ):
            print(thread_of(line), deed, line[2])
