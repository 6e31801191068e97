import signal
import sys

from rig import Rig, broken


def serves_after_replacing(offset, members_know_the_name):
    """The runbook's way to replace a dead node under a new name. Each process looks names up in a file."""
    r = Rig(sys.argv[1], nodes=3, offset=offset)
    port = int(r.addresses[2].split(":")[1]) + 1
    new = "d.test:%d" % port
    for who, knows in ("members", members_know_the_name), ("others", True):
        open("%s/%s.hosts" % (r.work, who), "w").write("127.0.0.1 localhost" + " d.test" * knows + "\n")
    r.env["JAVA_TOOL_OPTIONS"] = "-Djdk.net.hosts.file=%s/others.hosts" % r.work
    r.up(JAVA_TOOL_OPTIONS="-Djdk.net.hosts.file=%s/members.hosts" % r.work)
    r.fill("pay-1", 1) or broken("nothing was saved")
    r.stop(2, signal.SIGKILL)
    r.run("pin", "pay-1")[0] == 0 or broken("two nodes of three do not save")
    peers = ",".join(r.addresses + [new])
    r.spawn(
        "node3", "node", "--listen", "127.0.0.1:%d" % port, "--advertise", new, "--peers", peers, "--data", r.data(3)
    )

    def tool(*words):
        code, said = r.run(*words)
        lines = [line for line in said.splitlines() if line and "Picked up" not in line]
        print("$ fleetwarm %s\n%s\n(exit %d)" % (" ".join(words), "\n".join("  %.200s" % line for line in lines), code))
        return code

    if tool("members", "add", new, "--timeout", "15s") == 0:
        tool("members", "remove", r.addresses[2], "--timeout", "15s")
    else:
        tool("members", "remove", "--if-member", new, "--timeout", "10s")
    tool("status")
    serves = bool(r.ready(0, 1, seconds=5)) and tool("unpin", "pay-1") == 0
    print("expected: the two healthy members serve and save\ngot:      they", "do" if serves else "do not")
    r.close()
    return serves


print("== control: the members can look the new node's name up")
serves_after_replacing(0, True) or broken("the control failed")
print("== only the operator's machine and the new node can")
sys.exit(int(not serves_after_replacing(10, False)))
