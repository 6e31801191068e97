import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1])
port = r.addresses[0].split(":")[1]
r.addresses = ["127.0.0.%d:%s" % (11 + i, port) for i in range(5)]
r.env["FLEETWARM_CACHE"] = ",".join(r.addresses[:3])
hosts = {"a": 0, "b": 1, "c": 2}


def start(i, name):
    """Starts machine i on an empty folder, and points the name at it."""
    hosts[name] = i
    open(r.work + "/hosts", "w").write("".join("127.0.0.%d %s\n" % (11 + n, h) for h, n in hosts.items()))
    r.nodes[i] = r.spawn(
        "node%d" % i,
        "node",
        "--listen",
        r.addresses[i],
        "--advertise",
        name + ":" + port,
        "--peers",
        ",".join(h + ":" + port for h in hosts),
        "--data",
        r.data(i),
        FLEETWARM_JAVA_OPTS="-Djdk.net.hosts.file=%s/hosts" % r.work,
    )


for i, name in enumerate("abc"):
    start(i, name)
r.ready(0, 1, 2, seconds=120) or broken("no cluster: " + r.log("node0"))
r.seed(1, "v1")

r.stop(1)
began = time.time()
start(3, "b")
r.ready(3, seconds=120) or broken("the control failed")
print("== control: b's old process was stopped first. The new one was ready in %.1f s" % (time.time() - began))

start(4, "c")
ready = r.ready(4, seconds=45)
print("== c is replaced as in the runbook, while its old process runs")
print("expected: the new node's /ready gives 200 (step 2)")
print("got:      new", r.get(4, "/ready"), "; old", r.get(2, "/ready"))
r.stop(2)
print("after step 3, which stops the old one: ready is", r.ready(4, seconds=15))
sys.exit(int(not ready))
