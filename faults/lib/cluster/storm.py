"""A lighter load than load.py's, under faults that overlap, with stored packs, pins, reseeds and both JDKs.

Usage: storm.py LAUNCHER NODES SEED [SECONDS]. RECORD=FILE keeps the record. JAVA21_HOME names a JDK 21.

Each node draws its own faults. It is out from the start of one until it is confirmed again, and the deadlines pause
only while a majority is out. No more than a minority lacks its data at once. The seed fixes each node's draws.
"""
from __future__ import annotations

import contextlib
import errno
import hashlib
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path
from time import sleep
from typing import Callable, Iterator

import load
import operations
from audit import judge
from rig import HERE, JAVA, NEAR, WORK, case, now, spawn

BUSY = ["blue", "green", "doomed", "pay/blue"]
STORED, ROUTINES = "pay/stored", 1500
STARTS = [("seeder", "retail"), ("warm", "retail"), ("warm", "travel"), ("revoked", "gaming"), ("late", "retail")]
# The clients' longest pause.
BACKOFF_MS = 1600


class Storm(load.Trial):
    def __init__(self, count: int) -> None:
        super().__init__(count, main="Storm")
        self.minority, self.lock, self.calm = count // 2, threading.Lock(), threading.Event()
        self.lacking, self.out, self.outage_began = threading.Semaphore(self.minority), 0, 0.0
        self.holds = {slot: threading.Lock() for slot in range(count + 2)}

    def herd(self) -> None:
        self.clients("herd", next(self.herds), 12, 120_000)

    @contextlib.contextmanager
    def without(self, name: str) -> Iterator[None]:
        with self.lock:
            self.out += 1
            if self.out == self.minority + 1:
                self.outage_began = now()
        try:
            with self.window("fault", name):
                yield
        finally:
            with self.lock:
                self.out -= 1
                if self.out == self.minority:
                    self.note("outage", self.outage_began, now() + BACKOFF_MS, "near")
                    self.note("maybe", self.outage_began, now(), "-")


def kill(t: Storm, slot: int, draw: random.Random) -> None:
    t.kill(slot, how=draw.choice([signal.SIGKILL, signal.SIGTERM]))
    sleep(draw.uniform(0, 3))
    t.start(slot)


def killed_twice(t: Storm, slot: int, draw: random.Random) -> None:
    kill(t, slot, draw)
    sleep(draw.uniform(0.5, 2))
    t.kill(slot)
    t.start(slot)


def power_cut(t: Storm, slot: int, draw: random.Random) -> None:
    t.disk(slot, sync_ms=40)
    sleep(0.5)
    t.power_cut(slot)
    t.disk(slot)
    t.start(slot)


def pause(t: Storm, slot: int, draw: random.Random) -> None:
    t.send(signal.SIGSTOP, slot)
    sleep(draw.choice([0.4, 2, 4, 12]))
    t.send(signal.SIGCONT, slot)


def bad_links(t: Storm, slot: int, draw: random.Random) -> None:
    others = draw.choice([t.all, [NEAR], [each for each in t.all if each != NEAR]])
    ends = draw.choice([([slot], others), (others, [slot])])
    conditions = draw.choice([{"cut": True}, {"cut": True}, {"delay": 0.3}, {"rate": 20_000}])
    t.shape(*ends, both=draw.random() < 0.5, **conditions)
    sleep(draw.uniform(1, 6))
    t.shape([slot], t.all)


def bad_disk(t: Storm, slot: int, draw: random.Random) -> None:
    t.disk(slot, **draw.choice([{"sync_ms": 400}, {"sync_ms": -1}, {"free": 400 << 20}, {"sync_errno": errno.EIO}]))
    sleep(draw.uniform(1, 5))
    t.kill(slot)
    t.disk(slot)
    t.start(slot)


def packs_of(t: Storm, slot: int) -> list[Path]:
    packs = [file for file in (t.data(slot) / "packs").rglob("*") if file.is_file()]
    t.note("spoilt", now(), len(packs))
    return packs


def torn_packs(t: Storm, slot: int, draw: random.Random) -> None:
    t.kill(slot)
    for file in packs_of(t, slot):
        with open(file, "r+b") as pack:
            pack.seek(random.randrange(file.stat().st_size + 1))
            pack.truncate() if random.random() < 0.3 else pack.write(b"damage")
    t.start(slot)


def deleted_packs(t: Storm, slot: int, draw: random.Random) -> None:
    for file in packs_of(t, slot):
        file.unlink(missing_ok=True)


def lost_disk(t: Storm, slot: int, draw: random.Random) -> None:
    t.wipe(slot)
    t.start(slot)
    if draw.random() < 0.3:
        killed_twice(t, slot, draw)


def lost_store(t: Storm, slot: int, draw: random.Random) -> None:
    """Its packs stay."""
    t.kill(slot)
    shutil.rmtree(t.data(slot) / "store")
    t.start(slot)


def old_disk(t: Storm, slot: int, draw: random.Random) -> None:
    t.back_up(slot)
    sleep(draw.uniform(2, 6))
    with t.window("maybe", "-"):
        t.kill(slot)
        if random.random() < 0.5 and (t.data(slot) / "packs").exists():  # Its packs are newer than its store.
            shutil.copytree(t.data(slot) / "packs", t.work / f"backup{slot}/packs", dirs_exist_ok=True)
        t.restore(slot, in_place=draw.random() < 0.6)
        t.restart(slot, seconds=120)


def damaged_store(t: Storm, slot: int, draw: random.Random) -> None:
    t.kill(slot)
    shutil.rmtree(t.data(slot) / "damaged", ignore_errors=True)
    file = max(filter(load.is_in_use, (t.data(slot) / "store").iterdir()), key=lambda file: file.stat().st_size)
    with open(file, "r+b") as damaged:
        damaged.seek(file.stat().st_size // 2)
        damaged.write(b"damage" * draw.choice([10, 20_000]))
    t.start(slot)


LOSSES = [lost_disk, lost_store, old_disk, damaged_store]
FAULTS = [kill, killed_twice, power_cut, pause, pause, bad_links, bad_links, bad_disk, torn_packs, deleted_packs]


def saboteur(t: Storm, slot: int, seed: str) -> None:
    draw = random.Random(f"{seed} {slot}")
    while not t.calm.wait(draw.expovariate(1 / 14)):
        fault = draw.choice(FAULTS + LOSSES)
        with t.holds[slot]:
            if slot not in t.members:
                continue
            if fault in LOSSES and not t.lacking.acquire(blocking=False):
                fault = kill
            if draw.random() < 0.4:
                t.herd()
            with t.without(fault.__name__):
                fault(t, slot, draw)
                sleep(0.3)
                t.ready(slot, seconds=120)
            if fault in LOSSES:
                t.lacking.release()


def new_members(t: Storm, after: float, seed: str) -> None:
    """Two join and a founder and a newcomer leave, amid the faults. Those two run on, to name the members."""

    def change(verb: str, slots: list[int]) -> None:
        for tries in range(1, 6):
            with t.window("fault", "new_members"):
                result = t.admin("members", verb, *(t.names[slot] for slot in slots), "--timeout", "1m")
            if result.returncode == 0:
                break
        t.expect("M1", result.returncode == 0, "members", verb, f"in {tries} tries", *result.stderr.split())

    t.calm.wait(after)
    joining = [t.add_slot(), t.add_slot()]
    t.start(*joining)
    change("add", joining)
    t.members = [*t.members, *joining]
    t.calm.wait(15)
    leaving = [random.Random(seed).choice(t.members[:-2]), joining[0]]
    with t.holds[leaving[0]], t.holds[leaving[1]]:
        change("remove", leaving)
        t.members = [slot for slot in t.members if slot not in leaving]


def reseed(t: Storm, after: float) -> None:
    t.calm.wait(after)
    while t.reseeder("reseed", STORED) != ["true"]:
        sleep(1)
    t.reseeder("release-of", STORED, ROUTINES, 1000)


def instances(t: Storm, service: Path) -> None:
    """On each JDK in turn, a release is seeded and starts warm. It is revoked under an instance, and starts cold."""
    subprocess.run([JAVA.with_name("javac"), "--release", "21", "-d", service, HERE / "Replay.java"], check=True)
    homes = {"jdk25": os.environ["JAVA_HOME"], "jdk21": os.environ["JAVA21_HOME"]}
    right: dict[tuple[str, str, str], str] = {}

    def run(command: list[object], home: str, mix: str, halfway: Callable[[], None] = lambda: None) -> str:
        requests = (service / f"{mix}.requests").read_bytes()
        with open(t.work / "answers", "w+b") as answers, open(t.work / "instances.log", "a") as log:
            env = os.environ | {"JAVA_HOME": home}
            child = spawn(*command, stdin=subprocess.PIPE, stdout=answers, stderr=log, cwd=t.work, env=env)
            child.stdin.write(requests[: len(requests) // 2])
            halfway()
            child.communicate(requests[len(requests) // 2 :])
            answers.seek(0)
            return f"status{child.returncode}" if child.returncode else hashlib.sha256(answers.read()).hexdigest()

    for turn, (jdk, home) in enumerate(itertools.cycle(homes.items())):
        name, stats = f"lantern-{turn}", t.work / "stats.json"
        revoked, confirmed = threading.Event(), threading.Event()
        jar, collector = service / f"build-{1 + turn // 2 % 2}.jar", ["G1", "Serial"][turn % 3 % 2]
        java = ["-Xmx256m", f"-XX:+Use{collector}GC", "-cp", f"{jar}:{service}/plugins:{service}"]
        java += ["Replay", "lanternpay.Lanternpay"]

        def revoke() -> None:
            for event, more in (revoked, []), (confirmed, ["--expect", 1, "--timeout", "3s"]):
                if t.admin("revoke", "--service", "pay", name, *more).returncode == 0:
                    event.set()

        for role, mix in STARTS:
            if t.done.wait(1):
                return
            if (jdk, jar.name, mix) not in right:
                right[jdk, jar.name, mix] = run([f"{home}/bin/java", *java], home, mix)
            key = f"{t.key}.pay" + "-reader" * (role != "seeder")
            ours = [t.cli, "java", "--cache", t.cache(), "--key-file", key, "--name", name, "--stats", stats]
            ours += ["--seed"] * (role == "seeder")
            stats.write_text("{}")
            began, was_revoked = now(), revoked.is_set()
            got = run([*ours, "--", *java], home, mix, *[revoke] * (role == "revoked"))
            counts = json.loads(stats.read_text())
            installed = counts.get("installed_from_cache", 0)
            t.note("instance", began, jdk, right[jdk, jar.name, mix], got, installed)
            if was_revoked:
                t.note("cold", began, jdk, installed)
            elif confirmed.is_set():
                t.note("dropped", began, jdk, installed, counts["running_shared"])


def begin(t: Storm) -> None:
    for build in "seeded", "pay/seeded":
        t.clients("publish", build, "*", 1500, 1000)
    t.reseeder = load.Clients(t, "256m", main="Storm")
    t.reseeder("release-of", STORED, ROUTINES, 1000)
    t.clients("builds", "pay/blue")
    t.clients("publish", operations.RISKY, "*", 1, 600)
    operations.prepare_expiry(t)
    for words in ["load"], ["probe"], ["surge", "blue"], ["trespassing"], ["electing"], ["reelecting"]:
        t.clients(*words)
    for command in "risking", "revoking", "sighting":
        t.clients(command, operations.RISKY)
    t.clients("guarding", operations.RISKY, 20_000)
    for command in "pinning", "retiring", "retiring":
        t.clients(command, "doomed")
    t.clients("reseeding", "blue")
    t.clients("looking", "doomed", "blue")
    t.clients("flooding", "heavy")
    t.clients("restarting", "heavy", STORED)


def run_all(t: Storm, jobs: list[tuple]) -> list[threading.Thread]:
    threads = [threading.Thread(target=load.run_job, args=[job, t, *more], daemon=True) for job, *more in jobs]
    for thread in threads:
        thread.start()
    return threads


def main(count: str, seed: str, seconds: str = "150") -> bool:
    t, service, length = Storm(int(count)), WORK / "service", int(seconds)
    t.tool("lab", "generate", "--size", "small", "--late-changes", "--work", WORK / "lab", service, check=True)
    begin(t)
    users = run_all(t, [(instances, service), (load.control,), (operations.expiry,)])
    sleep(8)
    faults = [(saboteur, slot, seed) for slot in t.holds] + [(new_members, length / 2, seed), (reseed, length / 3)]
    began, saboteurs = now(), run_all(t, faults)
    sleep(length)
    t.calm.set()
    for thread in saboteurs:
        thread.join()
    ended = now()
    sleep(5)
    t.done.set()
    t.clients("stop")
    for thread in users:
        thread.join(150)
    for slot in t.members:
        audit_began = now()
        for clients in t.clients, t.releases, t.reseeder:
            clients("recount", at=[slot])
        t.note("audit", audit_began, now())
        for build in *BUSY, STORED, "heavy":
            t.clients("pack", build, at=[slot])
    for slot, node in t.nodes.items():
        if node.poll() is not None:
            t.note("crash", now(), f"node {slot} ended with status {node.returncode}")
    for stretch in t.lags():
        t.note("lag", *stretch)
    lines = t.clients.lines() + t.releases.lines() + t.reseeder.lines() + t.notes
    if os.environ.get("RECORD"):
        Path(os.environ["RECORD"]).write_text("\n".join(lines) + "\n")
    audit = judge(lines, "`storm.py`", count, seed)
    outages = sum(b - a for a, b, _ in audit.windows["outage"])
    print(len(audit.windows["fault"]), f"faults in {(ended - began) / 1000:.0f} s, {outages / 1000:.0f} s of outages")
    print(sum(int(packs) for _, packs in audit.rows["spoilt"]), "stored packs were spoilt or deleted")
    for what in "jdk25 installs", "jdk21 installs", "pins", "reseeds", "revokes", "packs after a reseed":
        assert audit.broken or audit.counts[what], f"the run had no {what}"
    return bool(audit.broken)


if __name__ == "__main__":
    case(lambda: main(*sys.argv[2:]))
