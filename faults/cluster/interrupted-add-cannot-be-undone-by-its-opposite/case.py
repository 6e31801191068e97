import signal
import subprocess
import sys

from rig import Rig, broken

r = Rig(sys.argv[1])
r.up()
founders, port = list(r.addresses), int(r.addresses[0].split(":")[1])


def members():
    return sorted(line.split()[0] for line in r.run("members")[1].splitlines() if line.startswith("127."))


def add_two(first, is_interrupted):
    new = ["127.0.0.1:%d" % (port + i) for i in (first, first + 1)]
    for i, name in enumerate(new, first):
        r.nodes[i] = r.spawn(
            "node%d" % i, "node", "--listen", name, "--peers", ",".join(founders + new), "--data", r.data(i)
        )
    words = [r.launcher, "members", "add", *new, "--timeout", "60s"]
    tool = subprocess.Popen(words, env=r.env, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    r.children.append(tool)
    for line in tool.stdout:
        if is_interrupted and line.startswith("added"):
            tool.send_signal(signal.SIGKILL)
    tool.wait()
    return new


def is_undone(first, new):
    print("the members are", members())
    code, said = r.run("members", "remove", *new, "--timeout", "60s")
    left = members()
    print("expected: members remove gives 0, and leaves 3 members")
    print("got:      it gives %d, and leaves %d members: %s" % (code, len(left), said.splitlines()[0]))
    for i in first, first + 1:
        r.stop(i)
    return code == 0 and left == sorted(founders)


print("== control: an add that has ended is undone")
is_undone(3, add_two(3, False)) or broken("the control failed")
print("== an add that was interrupted after its first node")
for first in 5, 7, 9:
    new = add_two(first, True)
    if len(members()) == 4:
        sys.exit(int(not is_undone(first, new)))
    is_undone(first, new) or broken("the control failed")
broken("the add could not be interrupted")
