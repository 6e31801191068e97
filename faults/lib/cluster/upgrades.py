"""Usage: upgrades.py LAUNCHER kill|rolling COMMIT. RECORD=FILE keeps the record.

kill: three nodes of that release and their clients get `kill -9` under load, and this release opens the folders.
rolling: the nodes are upgraded one at a time, while the clients of both releases publish, fetch, follow and retire.
"""
from __future__ import annotations

import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from time import sleep

from audit import judge
from rig import HERE, JAVA, Clients, Rig, case, fingerprint, now, spawn

BUSY = ["blue", "green", "grey", "pinned", "revoked"]


class Upgrade(Rig):
    def __init__(self, commit: str) -> None:
        self.old = Path(subprocess.check_output([HERE / "../release", commit], text=True).strip())
        new = Rig(start=False)
        super().__init__(launcher=self.old)
        self.new, self.old_jar, self.jar, self.notes = new.cli, self.jar, new.jar, []
        self.clients = Clients(self, main="Storm", bases=["Features"])

    def note(self, *fields: object) -> None:
        self.notes.append(" ".join(map(str, fields)))

    def publish_as_before(self, *builds: str) -> subprocess.Popen:
        with open(self.work / "earlier", "a") as record:
            return spawn(
                JAVA, "-cp", self.old_jar, HERE / "Earlier.java", self.key, self.cache(), *builds, stdout=record
            )

    def saves(self, build: str) -> int:
        return len(re.findall(f"^saved .* {build} ", (self.work / "earlier").read_text(), re.M))

    def await_saves(self, build: str, count: int) -> None:
        deadline = now() + 120_000
        while self.saves(build) < count:
            assert now() < deadline, f"the earlier client saves nothing in {build}"
            sleep(0.2)

    def change_as_before(self) -> None:
        """With the commands that the release has."""
        publisher = self.publish_as_before("retired")
        self.await_saves("retired", 20)
        publisher.kill()
        publisher.wait()
        began, _ = now(), self.admin("retire", fingerprint("retired")).check_returncode()
        self.note("retire", began, now(), "near retired 1")
        commands = self.tool("--help").stdout.split()
        if "pin" in commands:
            began, _ = now(), self.admin("pin", fingerprint("pinned")).check_returncode()
            self.note("change", began, now(), "pin pinned 0 0 true")
        if "revoke" in commands:
            began, _ = now(), self.admin("revoke", fingerprint("revoked")).check_returncode()
            self.note("revoke", began, now(), "near revoked done")

    def lines(self) -> list[str]:
        """The last may be torn."""
        lines = (self.work / "earlier").read_text().split("\n")[:-1]
        return [" ".join(line.split()[:4]) if line.startswith("saved") else line for line in lines]


def kill(u: Upgrade) -> None:
    publishers = u.publish_as_before(*BUSY[:3])
    sleep(8)
    u.send(signal.SIGSTOP, *u.members)
    publishers.kill()
    u.kill(*u.members)
    u.cli = u.new
    u.restart(*u.members)


def rolling(u: Upgrade) -> None:
    """The old clients are those of the release's own record."""
    source = u.old.parents[2] / "faults/lib/cluster/Clients.java"
    with open(u.work / "clients.log", "a") as log:
        command = [JAVA, "-cp", u.old_jar, source, u.key, u.work / "old"]
        old = spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, bufsize=1)

    def tell_both(command: str, *words: str) -> None:
        print(command, "near", u.cache(), *words, file=old.stdin)
        assert old.stdout.readline() == "done\n"
        u.clients(command, *words)

    for words in ["load"], ["probe"], ["surge", "blue"]:
        tell_both(*words)
    u.cli = u.new
    for slot, how in zip(u.members, [signal.SIGTERM, signal.SIGKILL, signal.SIGTERM]):
        sleep(12)
        began = now()
        u.kill(slot, how=how)
        u.restart(slot)
        u.note("maybe", began, now(), "-")
    sleep(12)
    tell_both("stop")
    tell_both("flush")
    u.old_clients = old


def main(how: str, commit: str) -> bool:
    u = Upgrade(commit)
    publishers = u.publish_as_before(*BUSY[3:])
    u.await_saves("revoked", 20)
    publishers.kill()
    publishers.wait()
    u.change_as_before()
    kill(u) if how == "kill" else rolling(u)
    u.clients("adopt", u.work / "earlier")
    for slot in u.members:
        began = now()
        u.clients("recount", at=[slot])
        if how == "rolling":
            for command in "recount", "flush":
                print(command, "near", u.cache(at=[slot]), file=u.old_clients.stdin)
                assert u.old_clients.stdout.readline() == "done\n"
        u.note("audit", began, now())
        for build in *BUSY[:4], "retired":
            u.clients("pack", build, at=[slot])
        u.note("expect", now(), "U1", not (u.data(slot) / "damaged").exists(), "no store is set aside")
    for build in "pinned", "revoked", "retired":
        u.clients("look", build)
    lines = u.lines() + u.clients.lines() + u.notes
    lines += (u.work / "old").read_text().splitlines() if how == "rolling" else []
    saved = {line.split()[2] for line in lines if line.startswith("saved")}
    # What a killed client had in flight may or may not be there.
    lines += [
        f"outage {line.split()[1]} {float(line.split()[1]) + 1} near" for line in u.lines() if is_open(line, saved)
    ]
    if os.environ.get("RECORD"):
        Path(os.environ["RECORD"]).write_text("\n".join(lines) + "\n")
    audit = judge(lines, f"`upgrades.py {how}`", 3, commit)
    assert audit.counts["audited"] > 1000 and audit.counts["looks at a status"] == 3, "the run was idle"
    return bool(audit.broken)


def is_open(line: str, saved: set[str]) -> bool:
    return line.startswith("sent") and line.split()[-1] not in saved


if __name__ == "__main__":
    case(lambda: main(*sys.argv[2:]))
