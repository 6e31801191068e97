"""Uneven load and real instances on real nodes, under faults in a random order.

Usage: load.py LAUNCHER [NODES [SEED [FAULT...]]]. RECORD=FILE keeps the record, and KEEP=1 all files.
"""
import errno
import json
import random
from signal import SIGCONT, SIGSTOP, SIGTERM
from time import sleep
from apart import RigApart
from check import Record, blind_spots
import contextlib
import operations
import hashlib
import itertools
import os
import shutil
import signal
import subprocess
import sys
import threading

from rig import Clients, FAR, HERE, JAVA, NEAR, Path, Rig, TWIN, WORK, case, fingerprint, now, spawn

GROUPS = {NEAR: "near", FAR: "far"}


def split_cores() -> tuple[list[int], list[int]]:
    """All clients share a JVM, which starts one thread at a time. Behind busy nodes, that queue took seconds."""
    cores = sorted(os.sched_getaffinity(0))
    return (cores[2:], cores[:2]) if len(cores) >= 6 else (cores, cores)


class Trial(RigApart):
    def __init__(self, count):
        self.notes, self.done = [], threading.Event()
        self.herds = itertools.cycle(["seeded", "pay/seeded"])
        ours, clients = split_cores()
        os.sched_setaffinity(0, ours)
        super().__init__(count, disks=True)
        for service in "pay", "shop", "idle":
            self.tool("keygen", "--key-file", self.key, "--service", service, f"{self.key}.{service}", check=True)
        self.tool("keygen", "--key-file", f"{self.key}.pay", "--reader", f"{self.key}.pay-reader", check=True)
        os.sched_setaffinity(0, clients)
        self.clients = Clients(self, "1500m", main="Features")
        os.sched_setaffinity(0, ours)

    def note(self, *fields):
        self.notes.append(" ".join(map(str, fields)))

    def expect(self, promise, ok, *words):
        self.note("expect", now(), promise, bool(ok), *words)

    @contextlib.contextmanager
    def window(self, kind, *words):
        began = now()
        try:
            yield
        finally:
            for word in words:
                self.note(kind, began, now(), GROUPS.get(word, word))

    def port(self, slot):
        """As the record names a node."""
        return str(self.doors[NEAR, slot])

    def split(self):
        """The largest minority, and the rest."""
        order = random.sample(self.members, len(self.members))
        return order[: len(order) // 2], order[len(order) // 2 :]

    def herd(self):
        self.clients("herd", next(self.herds), 60, 30_000)


def kill(t, few, most):
    t.herd()
    t.kill(*few, how=random.choice([signal.SIGKILL, SIGTERM]))
    sleep(2)
    t.restart(*few)


def pause(t, few, most):
    t.herd()
    t.send(SIGSTOP, *few)
    sleep(random.choice([1, 4, 12]))
    t.send(SIGCONT, *few)


def stutter(t, few, most):
    for slot in random.choices(t.members, k=8):
        t.send(SIGSTOP, slot)
        sleep(0.35)
        t.send(SIGCONT, slot)


def partition(t, few, most):
    with t.window("outage", FAR):
        t.shape([*few, FAR], [*most, NEAR], cut=True)
        sleep(0.3)
        with t.window("minority", FAR):
            sleep(4)
        t.heal()
        sleep(1)


def lonely(t, few, most):
    """Clients see the minority, which sees no other node."""
    t.shape(few, most, cut=True)
    sleep(0.3)
    with t.window("minority", *map(t.port, few)):
        sleep(6)


def one_way(t, few, most):
    t.shape(few[:1], t.all, both=False, cut=True)
    t.shape(t.all, few[1:], both=False, cut=True)
    sleep(4)


def bridge(t, few, most):
    t.shape([*few, NEAR], most[1:], cut=True)
    t.shape([FAR], few, cut=True)
    sleep(4)


def slow_nodes(t, few, most):
    t.shape(few, t.all, delay=0.3)
    t.herd()
    sleep(5)


def thin_links(t, few, most):
    t.shape(few, t.all, both=False, rate=20_000)
    t.herd()
    sleep(5)


def wipe_holders(t, few, most):
    """What is saved while a minority is cut off then has one holder left."""
    t.shape(few, t.all, cut=True)
    sleep(2)
    with t.window("outage", NEAR, FAR):
        t.wipe(*most[1:])
        t.heal()
        sleep(1)
    t.restart(*most[1:])


def set_back(t, few, most):
    for slot in few:
        t.back_up(slot)
    t.shape(most[1:], t.all, cut=True)
    sleep(3)
    with t.window("outage", NEAR, FAR), t.window("maybe", "-"):
        for slot in few:
            t.restore(slot, in_place=random.random() < 0.6)
        t.heal()
        t.restart(*few)


def power_cut(t, few, most):
    with t.window("outage", NEAR, FAR), t.window("maybe", "-"):
        for slot in t.members:
            t.disk(slot, sync_ms=40)
        sleep(1)
        t.power_cut(*t.members)
        for slot in t.members:
            t.disk(slot)
        t.restart(*t.members)
        sleep(1.6)  # The clients' longest pause.


def unconfirmed(t, few, most):
    with t.window("maybe", "-"), t.window("outage", NEAR, FAR):
        t.kill(*t.members)
        with t.window("doubt", "-"):
            t.restart(*most, confirmed=False)
            t.expect("C10", not t.clients("publish", "blue", "zipf", 1, 100, 3000), "unconfirmed nodes save nothing")
            t.expect("C10", t.admin("pin", fingerprint("blue")).returncode, "unconfirmed nodes refuse a pin")
            sleep(2)
        t.start(*few)
        t.ready(*t.members)


def lone_survivor(t, few, most):
    with t.window("outage", NEAR, FAR), t.window("maybe", "-"):
        gone = [*few, *most[1:]]
        t.send(SIGSTOP, *gone)
        sleep(0.3)
        with t.window("minority", NEAR, FAR, t.port(most[0])):
            t.herd()
            sleep(5)
        t.send(SIGCONT, *gone)
        t.ready(*t.members)
        sleep(1.6)


def slow_disks(t, few, most):
    for slot in few:
        t.disk(slot, sync_ms=random.choice([300, 1500, -1]))
    t.herd()
    sleep(7)
    for slot in few:
        t.disk(slot)


def hung_disk(t, few, most):
    t.disk(few[0], sync_ms=-1)
    sleep(28)
    t.disk(few[0])


def failing_disks(t, few, most):
    for slot in few:
        t.disk(slot, **random.choice([{"sync_errno": errno.EIO}, {"write_errno": errno.ENOSPC}]))
    sleep(4)
    for slot in few:
        t.expect("C18", t.nodes[slot].poll() == 1, "status", t.nodes[slot].poll(), "after a failed write")
        t.nodes[slot].kill()
        t.nodes.pop(slot).wait()
        t.disk(slot)
    t.restart(*few)


def full_disks(t, few, most):
    for slot in few:
        t.disk(slot, free=400 << 20)
    sleep(3)
    for slot in few:
        t.expect("C16", t.metric(slot, 'full{what="node"') == 1 and "full:" in t.log(slot), "a full node says so")
    with t.window("outage", NEAR, FAR):
        for slot in most:
            t.disk(slot, free=400 << 20)
        sleep(0.5)
        t.expect("C16", not t.clients("publish", "spare", "*", 1, 100, 2000), "full nodes save nothing")
        for slot in t.members:
            t.disk(slot)
        sleep(3)


def damage(t, few, most):
    t.kill(*few)
    hit = {}
    for slot in few:
        file = max((t.data(slot) / "store").iterdir(), key=lambda file: file.stat().st_size)
        hit[slot] = f"{file.name}, which ends in {file.read_bytes()[-8:].hex()}, of {os.listdir(file.parent)}"
        with open(file, "r+b") as damaged:
            damaged.seek(file.stat().st_size // 2)
            damaged.write(b"damage" * 10)
    t.restart(*few)
    for slot in few:
        t.expect("C19", (t.data(slot) / "damaged").exists(), "a damaged store is set aside:", hit[slot])
        shutil.rmtree(t.data(slot) / "damaged", ignore_errors=True)


def twin(t, few, most):
    """The runbook's replacement, with the old process left running for a while."""
    slot = few[0]
    t.start(TWIN, member=slot)
    for source in t.all:
        t.routes[source, slot].point_at(t.ports[TWIN])
    t.ready(TWIN)
    sleep(2)
    t.expect("C15", not t.is_ready(slot), "the replaced process stops serving")
    t.wipe(slot)
    t.kill(TWIN)
    t.data(TWIN).rename(t.data(slot))
    for source in t.all:
        t.routes[source, slot].point_at(t.ports[slot])
    t.restart(slot)


def lost_files(t, few, most):
    """Every node loses a file that it must write anew. What is saved after that must outlast a power cut."""
    for slot in t.members:
        for file in (t.data(slot) / "store").glob(random.choice(["MANIFEST-*", "CURRENT", "*.log"])):
            with contextlib.suppress(FileNotFoundError):
                file.unlink() if random.random() < 0.5 else os.truncate(file, file.stat().st_size // 2)
    sleep(2)
    power_cut(t, few, most)


def lost_tables(t, few, most):
    for slot in few:
        t.kill(slot, how=SIGTERM)  # The next start writes a table.
        shutil.rmtree(t.data(slot) / "damaged", ignore_errors=True)
        t.restart(slot)
    for slot in few:
        for table in (t.data(slot) / "store").glob("*.sst"):
            table.unlink(missing_ok=True)
    sleep(3)
    was_ready = {slot: t.is_ready(slot) for slot in few}
    t.kill(*few)
    t.restart(*few)
    for slot in few:
        # A compaction may have made new tables of the deleted ones, which were open.
        lacked = (t.data(slot) / "damaged").exists()
        t.expect("C26", was_ready[slot] != lacked, f"ready: {was_ready[slot]}; its next start lacked files: {lacked}")
        shutil.rmtree(t.data(slot) / "damaged", ignore_errors=True)


FAULTS = [
    kill,
    pause,
    stutter,
    partition,
    lonely,
    one_way,
    bridge,
    slow_nodes,
    thin_links,
    wipe_holders,
    set_back,
    power_cut,
    unconfirmed,
    lone_survivor,
    slow_disks,
    hung_disk,
    failing_disks,
    full_disks,
    damage,
    twin,
    lost_files,
    lost_tables,
]


def instances(t, service):
    """Both runtimes, two builds and three mixes with late plugins, against plain java. The first stock JVM seeds."""
    subprocess.run([JAVA.with_name("javac"), "-d", service / "replay", HERE / "Replay.java"], check=True)
    right, cases = {}, [(1, "retail", 1), (2, "retail", 1), (1, "travel", 2), (2, "gaming", 3)]
    for turn, (build, mix, shard) in enumerate(itertools.cycle(cases)):
        jar, requests, stats = service / f"build-{build}.jar", service / f"{mix}.requests", t.work / "stats.json"
        java = [
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:-CreateCoredumpOnCrash",
            f"-Dshard={shard}",
            "-cp",
            f"{jar}:{service}/plugins:{service}/replay",
            "Replay",
            "lanternpay.Lanternpay",
        ]
        cache = ["--cache", t.cache(random.choice([NEAR, FAR])), "--stats", stats]
        key = t.key if build == 1 else f"{t.key}.pay"
        consumer = key if build == 1 or turn < 2 else f"{key}-reader"
        small = [
            t.cli,
            "replay",
            "-cp",
            jar,
            "--plugin-path",
            service / "plugins",
            f"-Dshard={shard}",
            *cache,
            "--key-file",
            key,
            java[-1],
        ]

        def run(command):
            child = spawn(
                *command, stdin=requests.open(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, cwd=t.work
            )
            digest = hashlib.sha256(child.stdout.read()).hexdigest()
            return f"status{child.returncode}" if child.wait() else digest

        if (build, mix) not in right:
            right[build, mix] = run([JAVA, *java])
        for kind, command in ("small", small), (
            "stock",
            [t.cli, "java", *cache, "--key-file", consumer, *["--seed"] * (turn < 2), "--", *java],
        ):
            if t.done.wait(1):
                return
            stats.write_text("{}")
            began, got = now(), run(command)
            counts = json.loads(stats.read_text())
            t.note(
                "instance",
                began,
                kind,
                right[build, mix],
                got,
                counts.get("installed_from_cache", counts.get("installed", 0)),
            )


def operator(t):
    """None of this may drop anything, so the record goes on asking for those builds' entries."""
    commands = [["--service", "idle", "--keep-last", 1], ["--service", "pay", t.pinned]]
    for words in itertools.cycle(commands):
        if t.done.wait(8):
            return
        result = t.admin("retire", *words)
        if "pay" in words:
            t.expect("O11", result.returncode == 1, "a pinned build is not retired:", *result.stderr.split())


def watch_readiness(t, slot):
    while not t.done.wait(0.3):
        # It is held against fetches, which go wherever the member's name leads.
        process = TWIN if t.routes[NEAR, slot].target == t.ports[TWIN] else slot
        began, status = now(), t.get(process, "/ready")[0]
        t.note("ready", began, now(), t.port(slot), status)


def control(t):
    clients = Clients(Rig(1), "64m")
    (digest,) = clients("publish", "control", "*", 1, 100)
    while not t.done.wait(0.2):
        began = now()
        clients("ask", "control", digest, 10_000)
        t.note("control", began, now())


def run_job(job, t, *more):
    try:
        job(t, *more)
    except Exception as failure:
        t.note("crash", now(), f"the job {job.__name__}:", *repr(failure).split())


def main(count="3", seed=None, *names):
    assert not blind_spots(), blind_spots()
    random.seed(seed := seed or str(random.randrange(10**6)))
    known = {fault.__name__: fault for fault in FAULTS + operations.FAULTS}
    faults = [known[name] for name in names] or random.sample(FAULTS, len(FAULTS)) + operations.FAULTS
    t, service = Trial(int(count)), WORK / "service"
    t.tool("lab", "generate", "--size", "small", "--late-changes", "--work", WORK / "lab", service, check=True)
    for build, entries in ("seeded", 1500), ("pay/seeded", 1500), ("pay/blue", 1), ("idle/blue", 50):
        t.clients("publish", build, "*", entries, 600)
    (t.pinned,) = t.clients("fingerprint", "pay/blue")
    pinned = t.admin("pin", "--service", "pay", t.pinned)
    assert pinned.returncode == 0, pinned.stderr
    t.clients("builds", "pay/blue", "shop/blue")  # The same code as "blue".
    operations.prepare_expiry(t)
    operations.begin(t)
    jobs = [
        (instances, service),
        (control,),
        (operator,),
        *((watch_readiness, slot) for slot in t.members),
        *((job,) for job in operations.JOBS),
    ]
    threads = [threading.Thread(target=run_job, args=[job, t, *more], daemon=True) for job, *more in jobs]
    for thread in threads:
        thread.start()
    for group in GROUPS:
        t.clients("load", group=group)
    t.clients("probe")
    t.clients("straying")
    t.clients("retiring", "shop/blue")
    t.clients("surge", "blue")
    sleep(8)
    try:
        for fault in faults:
            with t.window("fault", fault.__name__):
                fault(t, *t.split())
                t.heal()
                t.ready(*t.members)
                sleep(1.5)
                for slot in t.members:
                    t.expect("C24", t.peak_mb(slot) < 1000, "peak MB", t.peak_mb(slot))
    except TimeoutError as wedged:
        t.note("crash", now(), wedged)
        t.heal()
    t.done.set()
    t.clients("stop")
    for thread in threads:
        thread.join(150)
    with t.window("fault", "recount"):
        for slot in t.members:
            t.clients("recount", at=[slot])
            t.releases("recount", at=[slot])
    for slot, node in t.nodes.items():
        if node.poll() is not None:
            t.note("crash", now(), f"node {slot} ended with status {node.returncode}")
    if any(proxy.poll() is not None for proxy in t.proxy_processes):
        t.note("crash", now(), "a proxy ended")
    for stretch in t.lags():
        t.note("lag", *stretch)
    lines = t.clients.lines() + t.releases.lines() + t.notes
    if os.environ.get("RECORD"):
        Path(os.environ["RECORD"]).write_text("\n".join(lines) + "\n")
    print(f"{count} nodes, seed {seed}:", *(fault.__name__ for fault in faults))
    record = Record(lines)
    wrong = record.report()
    assert record.counts["saved"] and record.counts["polls"] and record.counts["small installs"], "the run was idle"
    assert record.counts["requests with a right key served"], "no derived key was served"
    if not wrong and not names:
        for what in "revokes", "lifts", "expired builds", "bytes through relays", "starts with no majority":
            assert record.counts[what], f"the run had no {what}"
    return wrong


if __name__ == "__main__":
    case(lambda: main(*sys.argv[2:]))
