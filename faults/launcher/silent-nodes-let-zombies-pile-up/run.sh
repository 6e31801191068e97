#!/bin/sh
# While the nodes are silent, each plain start leaves a zombie to a first process that is no JVM and never waits.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
unshare -Urpf --mount-proc true || broken "it needs user namespaces"
cat >first.py <<'END'
import os, socket, subprocess, sys, time


def states():
    children = open("/proc/1/task/1/children").read().split()
    return [open(f"/proc/{child}/stat").read().rpartition(") ")[2][0] for child in children]


silent = socket.create_server(("127.0.0.1", 0))
os.environ["FLEETWARM_CACHE"] = "127.0.0.1:%d" % silent.getsockname()[1]
for _ in range(5):
    subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
    while set(states()) - {"Z"}:
        time.sleep(0.1)
print("zombies:", len(states()))
END
# The first one shows that nobody waits. Until then, a far node must get its time to answer.
echo 'zombies: 1' >expected
unshare -Urpf --mount-proc --kill-child python3 first.py \
  "$installed/fleetwarm" java -- $jvm -XX:ReservedCodeCacheSize=8m -jar app.jar </dev/null >got 2>got.err || broken "$(cat got.err)"
compare 'five plain starts'
finish
