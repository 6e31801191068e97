"""The syncs of three nodes hang for 52 s under idle followers. The control is the time before.

A node has half of the 1 GB that should be enough, as it has only a quarter of the 50,000 connections that it may have.
"""
import mmap
import os
import struct
import subprocess
import time

from rig import CORES, HERE, WORK, Fleet, Nodes, broken, end, watch

if len(CORES) < 7:
    broken("it needs seven cores")
COUNT, pages = int(os.environ.get("FOLLOWERS", 14000)), {}
subprocess.run(
    ["gcc", "-shared", "-fPIC", "-O", "-o", WORK / "disk.so", HERE / "../cluster/disk.c", "-ldl"], check=True
)


def faulty_disk(nodes, i):
    page = nodes.work / f"faults{i}"
    page.write_bytes(bytes(64))
    pages[i] = mmap.mmap(os.open(page, os.O_RDWR), 64)
    return {"LD_PRELOAD": str(WORK / "disk.so"), "FAULT_DIR": str(nodes.work / f"data{i}"), "FAULT_FILE": str(page)}


def delay_syncs(ms):
    for page in pages.values():
        struct.pack_into("q", page, 0, ms)


nodes = Nodes([[core] for core in CORES[:3]], memory=os.environ.get("MEMORY", "512m"), env=faulty_disk)
probe = Fleet(nodes, CORES[3:], "512m")
probe("fill", 0, 20, 0, 5, 500, 16)
fleets = [Fleet(nodes, CORES[3:], "2g", light=True) for _ in range(-(-COUNT // 4000))]
starts = [fleet.begin("follow", COUNT // len(fleets), 0, 20, 1200 // len(fleets)) for fleet in fleets]
if any(start.result().get("lacking") != 0 for start in starts):
    broken("some followers got no pack")
probe("probe", 99999, 200)
watch("control", nodes, fleets, probe, 6)
if nodes.states() != "RRR":
    broken("the nodes were not ready without the fault")
delay_syncs(-1)
watch("hung", nodes, fleets, probe, 50)
time.sleep(2)
delay_syncs(0)
watch("back", nodes, fleets, probe, 15, 5)
later = watch("later", nodes, fleets, probe, 6, 6)[0]
late = later["save"]["late"] + later["fetch"]["late"]
dead = [i for i, node in nodes.procs.items() if node.poll() is not None]
print("expected: all three nodes outlive syncs that hang for under a minute, and serve 15 s later")
print(
    f"got:      {len(dead)} have ended, and {late} probes were late",
    *(f"\n  {nodes.log(i).strip().splitlines()[-1]}" for i in dead),
)
print("BUG" if dead or late else "right")
end(1 if dead or late else 0)
