"""Prints the JDK's classes that the agent's threads have loaded, or whose initializers they ran, by the JVM's log."""
import re
import sys

with open(sys.argv[1], errors="replace") as file:
    log = file.read()
if ' by thread "fleetwarm-gate"' not in log or "Thread is alive" not in log:
    sys.exit("the log names no thread of the agent, or lacks os+thread")
# The kernel gives the id of a thread that has ended to another.
lives, latest = [], {}
for thread, line in re.findall(r"^\[(\d+) *\] (.*)", log, re.M):
    if thread not in latest or line.startswith(("Thread is alive", "Thread attached")):
        latest[thread] = []
        lives.append(latest[thread])
    latest[thread].append(line)
for life in map("\n".join, lives):
    named = re.search(r' by thread "(fleetwarm-.*)"', life)
    for deed, pattern in [("loaded", r"^([^ /]+) source:"), ("started", r"^\d+ Initializing '([^'+]+)' ")]:
        for name in re.findall(pattern, life, re.M) if named else ():
            if not re.match("fleetwarm|org.objectweb|org.bouncycastle", name):
                print(named[1], deed, name)
