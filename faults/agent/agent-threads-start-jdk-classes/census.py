"""Prints the JDK's classes that the agent's threads have loaded, or whose initializers they ran, by the JVM's log."""
import re
import sys

with open(sys.argv[1], errors="replace") as file:
    log = file.read()
threads = dict(re.findall(r'^\[(\d+) *\].* by thread "(fleetwarm-.*)"', log, re.M))
if "fleetwarm-gate" not in threads.values():
    sys.exit("the log names no thread of the agent")
for deed, pattern in [("loaded", r"([^ /]+) source:"), ("started", r"\d+ Initializing '([^'+]+)' ")]:
    for thread, name in re.findall(r"^\[(\d+) *\] " + pattern, log, re.M):
        if thread in threads and not re.match("fleetwarm|org.objectweb|org.bouncycastle", name):
            print(threads[thread], deed, name)
