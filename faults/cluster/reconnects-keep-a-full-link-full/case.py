"""Five nodes have links that their followers fill to three quarters, with long queues. Two pause for 20 s.

The links stand for virtual networks, on which a packet costs as much as 2 KB, at a twentieth of their speed.
"""
import os
import re
import signal
import subprocess

from rig import CORES, Fleet, Nodes, broken, end, watch

FOLLOWERS = int(os.environ.get("FOLLOWERS", 1800))
MBIT, PACKET_BYTES, QUEUE = int(os.environ.get("MBIT", 70)), 2000, int(os.environ.get("QUEUE", 6000))
HOT, STARTED, QUIET, PROBED, LONG_S = 0, 500, 10000, 99999, 150


def run(command):
    done = subprocess.run(command.split(), capture_output=True, text=True)
    return broken(f"{command}: {done.stderr}") if done.returncode else done.stdout


def narrow(nodes):
    run("tc qdisc add dev lo root handle 1: htb")
    for number, name in enumerate(nodes.names, 1):
        run(
            f"tc class add dev lo parent 1: classid 1:{number} htb rate {MBIT}mbit overhead {PACKET_BYTES} burst 80k cburst 80k"
        )
        for side in "sport", "dport":
            run(
                f"tc filter add dev lo parent 1: protocol ip u32 match ip {side} {name.split(':')[1]} 0xffff flowid 1:{number}"
            )


def sent():
    found = re.findall(r"Sent (\d+) bytes (\d+) pkt", run("tc -s class show dev lo"))
    return [sum(int(each[i]) for each in found) for i in (0, 1)]


def stretch(title, seconds):
    """Whether all was calm: the probe on time, and room on the links."""
    before, requests = sent(), crowd("counters")["requests"]
    times, _ = watch(title, nodes, [crowd], probe, seconds)
    size, packets = ((after - earlier) / seconds / 5 for after, earlier in zip(sent(), before))
    counters = crowd("counters")
    full = (size + packets * PACKET_BYTES) * 8 / MBIT / 1e6
    asked = (counters["requests"] - requests) / seconds / FOLLOWERS
    print(
        f"{'':9}links {full:.0%} full, {packets:.0f} packets/s, {size / 1e6:.1f} MB/s; {asked:.1f} requests/s a follower, {counters['away']} away"
    )
    return max(times[what]["max"] for what in ("save", "fetch", "feed")) <= 2000 and full < 0.95


run(f"ip link set lo up txqueuelen {QUEUE}")
nodes = Nodes([CORES] * 5)
probe = Fleet(nodes, CORES, "512m")
crowd = Fleet(nodes, CORES, "2g", light=True)
probe("fill", HOT, 1, 0, 10, 6000, 1)
probe("fill", STARTED, 1, 0, 2500, 6000, 1)
probe("fill", QUIET, 200, 0, 10, 600, 16)
crowd("follow", FOLLOWERS // 5, HOT, 1, 200)
crowd("follow", FOLLOWERS * 4 // 5, QUIET, 200, 400)
narrow(nodes)
probe("probe", PROBED, LONG_S)
crowd.begin("seed", HOT, LONG_S // 2, 2000, 1, 6000)
crowd.begin("churn", STARTED, 1, 1, 20, LONG_S)
if not (stretch("warm-up", 10), stretch("control", 10))[1]:
    broken("the followers were not calm before the fault")
nodes.signal(signal.SIGSTOP, 0, 1)
stretch("paused", 20)
nodes.signal(signal.SIGCONT, 0, 1)
stretch("back", 10)
stretch("back", 10)
stretch("back", 10)
calm = [stretch("later", 10) for _ in range(3)]
print(f"expected: calm from 30 s after the pause; got, for each ten seconds: {calm}")
end(0 if all(calm) else 1)
