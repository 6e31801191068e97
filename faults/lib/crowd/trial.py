#!/usr/bin/env python3
"""One machine's part in a company's load on five nodes, through faults and through three times that load.

Each machine runs its role by the clock, from the same START. trial_table.py reads what they leave in OUT.
The two nodes that go dark must be cut off from outside, as trial_plan.py says.
"""
import argparse
import json
import lzma
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import trial_plan as plan

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("role", choices=["node", "probe", "busy", "followers"])
parser.add_argument("index", type=int, help="among the machines of this role")
parser.add_argument("count", type=int, help="of the machines of this role")
parser.add_argument("start", type=float, help="in seconds since 1970, at least a minute from now")
for option in "--cache", "--key-file", "--data", "--out":
    parser.add_argument(option, required=True)
parser.add_argument("--followers", type=int, default=2900, help="on each of their machines")
parser.add_argument("--scale", type=float, default=1, help="of the builds, starts and publishers")
parser.add_argument("--node-option", action="append", default=[])
args = parser.parse_args()

from rig import CORES, HOME, Fleet, end, get, pool, spawn  # noqa: E402

NODES = SimpleNamespace(names=args.cache.split(","), key=args.key_file)
OUT = Path(args.out) / f"{args.role}{args.index}"
OUT.mkdir(parents=True, exist_ok=True)
# The first number of each kind of build.
HOT, BUSY, STARTED, NEW, REVOKED, PROBED, QUIET = 0, 100, 500, 600, 700, 999, 10000
BUILDS, SEEDERS, STARTS = (max(1, round(n * args.scale)) for n in (10000, 20, 18))
FOLLOWED = BUILDS * 45 // 100
# The share of all followers that each of the hot builds has.
HOT_SHARES = [1 / 9, 1 / 18, 1 / 36, 1 / 72, 1 / 144]
ENTRY_BYTES = 6000
fleets, processes = [], []


def at(second):
    time.sleep(max(0, args.start + second - time.time()))


def note(kind, **what):
    with open(OUT / "notes.jsonl", "a") as notes:
        print(json.dumps({"kind": kind, "t": round(time.time() - args.start, 1), **what}), file=notes)


def ticks(stat):
    fields = stat.rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


def counts():
    """Running totals: the machine's, and the CPU time of each kind of thread."""
    found = Counter()
    cpu = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    found.update(busy=sum(cpu) - cpu[3] - cpu[4] - cpu[7], stolen=cpu[7])
    names, values = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:"]
    for name in "ActiveOpens", "PassiveOpens", "InSegs", "OutSegs", "RetransSegs":
        found[name] = int(values[names.index(name)])
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        link, *numbers = line.replace(":", " ").split()
        for name, at in ("bytes in", 0), ("packets in", 1), ("bytes out", 8), ("packets out", 9), ("dropped", 11):
            found[f"{link} {name}"] = int(numbers[at])
    for process in processes:
        for task in Path(f"/proc/{process.pid}/task").glob("*/stat") if process.poll() is None else []:
            try:
                stat = task.read_text()
                found["thread " + re.sub(r"[-#:\d]+$", "", stat[stat.index("(") + 1 : stat.rindex(")")])] += ticks(stat)
            except OSError:
                continue
    return found


def sample():
    while True:
        before, began = counts(), time.time()
        time.sleep(2)
        rates = {k: round(v / (time.time() - began)) for k, v in (counts() - before).items()}
        note("rates", **{k: v for k, v in rates.items() if v})


def node():
    name, data = NODES.names[args.index], Path(args.data) / f"node{args.index}"
    words = ["node", "--listen", "0.0.0.0:" + name.split(":")[1], "--advertise", name, "--peers", args.cache]
    words += ["--key-file", args.key_file, "--data", data, *args.node_option]

    def start():
        log = open(OUT / "log", "a")
        processes.append(spawn(CORES, HOME / "fleetwarm", *words, stdout=log, stderr=log))

    def kill():
        if processes[-1].poll() is not None:
            note("died")
        processes[-1].kill()
        processes[-1].wait()

    def scrape():
        while True:
            began = time.time()
            text = get(name, "/metrics", 5)[1]
            took = round(time.time() - began, 2)
            gauges = re.findall(r"^fleetwarm_node_(followers|connections) (\S+)", text, re.M)
            steps = re.findall(r'^fleetwarm_node_step_seconds_(sum|count)\{step="(\w+)"} (\S+)', text, re.M)
            numbers = {k: float(v) for k, v in gauges} | {f"{step} {k}": float(v) for k, step, v in steps}
            note("scrape", took=took, ready=get(name, "/ready")[0], **numbers)
            time.sleep(2)

    shutil.rmtree(data, ignore_errors=True)
    start()
    threading.Thread(target=scrape, daemon=True).start()
    if args.index in (2, 3):
        at(plan.PAUSED)
        processes[-1].send_signal(signal.SIGSTOP)
        at(plan.RESUMED)
        processes[-1].send_signal(signal.SIGCONT)
    at(plan.RESTARTED)
    kill()
    start()
    if args.index == 0:
        at(plan.WIPED)
        kill()
        shutil.rmtree(data)
        start()
    at(plan.END + 10)
    note("memory", peak=re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{processes[-1].pid}/status").read_text()))
    kill()


def fleet(light=True):
    fleets.append(Fleet(NODES, CORES, "4g", light=light))
    processes.append(fleets[-1].process)
    return fleets[-1]


def keep(clients):
    """Writes a JVM's record, and ends it. Of the busy builds' entries that all followers have, a tenth is timed."""
    record = clients("record")
    for kind, is_whole in ("saves", lambda row: row[3]), ("arrivals", lambda row: not row[3]):
        record[kind] = [r for r in record[kind] if not (BUSY <= r[0] < STARTED and r[1] % 10 and is_whole(r))]
    note("counters", **clients("counters"))
    clients.close()
    record |= {"start": args.start, "role": args.role}
    (OUT / f"record{fleets.index(clients)}.xz").write_bytes(lzma.compress(json.dumps(record).encode(), preset=2))


def mine(count):
    """This machine's part of so many, as a range."""
    return range(count * args.index // args.count, count * (args.index + 1) // args.count)


def thrice(load):
    """Runs a load from the start, and twice more for a while."""
    first = fleet()
    at(0)
    load(first, 0, plan.END)
    at(plan.THRICE - 10)
    more = [fleet(), fleet()]
    at(plan.THRICE)
    for number, each in enumerate(more):
        pool.submit(load, each, number + 1, plan.ONCE - plan.THRICE)
    at(plan.ONCE)
    list(pool.map(keep, more))
    at(plan.END)
    keep(first)


def follow(clients, number, seconds):
    def begin(count, first, builds):
        clients.begin("arrive", count, first, builds, 15)

    hot = [round(share * args.followers) for share in HOT_SHARES]
    for build, count in enumerate(hot):
        begin(count, HOT + build, 1)
    begin(SEEDERS, BUSY + number * SEEDERS, SEEDERS)
    rest = args.followers - sum(hot) - SEEDERS
    builds = min(rest, FOLLOWED)
    begin(rest, QUIET + (FOLLOWED - builds) * args.index // max(1, args.count - 1), builds)


def followers():
    filler = fleet()
    part = mine(BUILDS)
    note("fill", **filler("fill", QUIET + part.start, len(part), 0, 10, ENTRY_BYTES, 16))
    filler.close()
    thrice(follow)


def publish_and_start(clients, number, seconds):
    clients.begin("churn", STARTED, 8, len(mine(STARTS)), 20, seconds)
    if number == 0:
        at(plan.CALM)
        seconds -= plan.CALM + 10
    for seeder in mine(SEEDERS):
        clients.begin("seed", BUSY + number * SEEDERS + seeder, 4 * seconds, 250, 10, ENTRY_BYTES)
    if number == 0 and args.index == 0:
        clients.begin("sprinkle", QUIET, FOLLOWED, max(1, FOLLOWED // 150), ENTRY_BYTES, seconds)
        for build in range(len(HOT_SHARES)):
            clients.begin("seed", HOT + build, seconds // 2, 2000, 1, ENTRY_BYTES)


def release():
    """A herd of a build that is new to the cache, whose seeder then publishes."""
    at(plan.RELEASE - 10)
    clients = fleet()
    at(plan.RELEASE)
    note("herd", **clients("herd", len(mine(round(800 * args.scale))), 1000, NEW, 0, True, True, 10))
    if args.index == 0:
        clients.begin("seed", NEW, 20, 500, 2, ENTRY_BYTES)
    at(plan.THRICE)
    keep(clients)


def busy():
    filler = fleet()
    for build in mine(8):
        note("fill", **filler("fill", STARTED + build, 1, 0, plan.PACK_ENTRIES, ENTRY_BYTES, 1))
    filler.close()
    pool.submit(release)
    thrice(publish_and_start)


def tool(*words):
    began = time.time()
    command = [HOME / "fleetwarm", *words, "--cache", args.cache, "--key-file", args.key_file]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    note("tool", words=words, status=done.returncode, took=round(time.time() - began, 1), said=done.stdout[-300:])


def probe():
    clients = fleet(light=False)
    clients("fill", HOT, len(HOT_SHARES), 0, 10, ENTRY_BYTES, 5)
    clients("fill", REVOKED, 3, 0, 100, ENTRY_BYTES, 3)
    clients("follow", 3, REVOKED, 3, 3)
    at(0)
    clients("probe", PROBED, plan.END - 10)
    clients.begin("churn", STARTED, 8, 1, 20, plan.END - 20)
    at(plan.CALM + 10)
    tool("status")
    tool("revoke", "--expect", "1", clients("tell", REVOKED)["name"])
    at(plan.THRICE + 20)
    for build, by in (REVOKED + 1, "fingerprint"), (REVOKED + 2, "name"):
        tool("revoke", "--expect", "1", clients("tell", build)[by])
    at(plan.END)
    keep(clients)


threading.Thread(target=sample, daemon=True).start()
globals()[args.role]()
end(0)
