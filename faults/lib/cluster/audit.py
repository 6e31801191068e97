"""check.py's rules, and more. Alone: `audit.py RECORD...` prints a row of a table for each.

Storm.java, storm.py and upgrades.py write these lines:
  change FROM TO pin|unpin|reseed BUILD EPOCH REQUEST DONE   with the epoch and the request to reseed that it saw
  look FROM TO BUILD EPOCH PINNED REQUEST REVOKED            what a confirmed majority said of a build
  pack AT PORT BUILD DIGEST...                               a node's whole pack after the faults, in its order
  audit FROM TO                                              one node was asked for every saved entry
  cold AT KIND INSTALLED                                     a start of a revoked release
  dropped AT KIND INSTALLED RUNNING                          the end of an instance that `revoke --expect` has counted
"""
from __future__ import annotations

import math
import sys
from pathlib import Path
from types import SimpleNamespace as Item

from check import LIMIT, Record, blind_spots

NEVER = 15_000
RESEEDED_SHARE = 0.85


class Audit(Record):
    def __init__(self, lines: list[str]) -> None:
        super().__init__(lines)
        self.changes = [
            Item(a=a, b=float(b), verb=verb, build=build, epoch=int(epoch), request=int(request), done=done == "true")
            for a, b, verb, build, epoch, request, done in self.rows["change"]
        ]
        self.looks = [
            Item(a=a, b=float(b), build=build, epoch=int(epoch), pinned=pin == "true", request=int(ask), revoked=gone)
            for a, b, build, epoch, pin, ask, gone in self.rows["look"]
        ]
        for check in self.pins, self.notes, self.reseeded_packs, self.audits, self.revoked_starts:
            check()

    def wait(self, kind: str, group: str, first: float, ended: float, what: str) -> None:
        super().wait(kind, group, first, ended, what)
        if ended - first > NEVER and ended - first - self.time_out(group, first, ended) > NEVER:
            self.breach("A1 no slow control excuses what never comes", first, what)

    def time_out(self, group: str, began: float, ended: float) -> float:
        return sum(max(0, min(b, ended) - max(a, began)) for a, b, whose in self.windows["outage"] if whose == group)

    def changes_of(self, build: str, verb: str) -> list[Item]:
        return [change for change in self.changes if (change.build, change.verb) == (build, verb)]

    def pins(self) -> None:
        """An unpin that has failed may take effect, but it undoes no later pin."""
        for pin in self.changes:
            if pin.verb != "pin" or not pin.done:
                continue
            self.counts["pins"] += 1
            freed = min((c.a for c in self.changes_of(pin.build, "unpin") if c.b > pin.a), default=math.inf)
            for _, ended, _, build, epoch in self.rows["retire"]:
                if build == pin.build and pin.a < float(ended) < freed:
                    self.counts["retires beside a pin"] += 1
                    if epoch != "failed" and int(epoch) > pin.epoch:
                        self.breach("P1 no retire drops a pinned build", pin.a, build)
            for look in self.looks:
                if look.build == pin.build and pin.b < look.a and look.b < freed and not look.pinned:
                    self.breach("P2 a saved pin stays", look.a, pin.build)

    def notes(self) -> None:
        self.counts["reseeds"] = sum(change.verb == "reseed" and change.done for change in self.changes)
        for look in self.looks:
            self.counts["looks at a status"] += 1
            for asked in self.changes_of(look.build, "reseed"):
                if asked.done and asked.b < look.a and asked.epoch == look.epoch and look.request <= asked.request:
                    self.breach("P3 a saved reseed stays", look.a, look.build)
            if look.revoked != "true" and self.revoked[look.build].saved < look.a:
                self.breach("P4 a saved revocation stays", look.a, look.build)
            for _, ended, _, build, epoch in self.rows["retire"]:
                if build == look.build and epoch != "failed" and float(ended) < look.a and look.epoch < int(epoch):
                    self.breach("P5 no epoch comes back", look.a, build)

    def reseeded_packs(self) -> None:
        """Only a build that has changed much is soon planned anew, and its pack may lack a tenth of what is new."""
        for at, port, build, *got in self.rows["pack"]:
            asked = max((change.b for change in self.changes_of(build, "reseed") if change.done), default=math.inf)
            renewed = {e.routine for e in self.saves[build] if e.sent > asked}
            firsts = {self.entries[d].routine: self.entries[d] for d in reversed(got) if d in self.entries}
            new = sum(firsts[routine].sent > asked for routine in renewed & firsts.keys())
            if 4 * len(renewed) <= len(self.saves[build]):
                continue
            self.counts["packs after a reseed"] += 1
            if new < RESEEDED_SHARE * len(renewed):
                self.breach("P6 a pack has reseeded code first", at, f"{new} of {len(renewed)} at {port}")

    def audits(self) -> None:
        for began, ended in self.rows["audit"]:
            found = {d for a, _, _, _, _, _, *got in self.rows["fetch"] if began < a < float(ended) for d in got}
            for build, saves in self.saves.items():
                for e in saves * (self.revoked[build].tried == math.inf):
                    self.counts["audited"] += e.digest in found
                    if e.saved < began and e.kept == math.inf and e.digest not in found:
                        self.breach("A2 the audit finds every saved entry", began, f"{e.name} of {build}")

    def revoked_starts(self) -> None:
        for at, kind, installed in self.rows["cold"]:
            self.counts["starts of a revoked release"] += 1
            if int(installed) and not self.meets("maybe", at, at + 5_000):
                self.breach("K4 a revoked release starts cold", at, kind)
        for at, kind, installed, running in self.rows["dropped"]:
            self.counts["installs that a revoke took out"] += int(installed)
            if int(running):
                self.breach("K5 a counted instance runs no shared code", at, kind)

    def row(self, *first: object) -> str:
        worst = [f"{max(self.waits.get(kind) or [0]):,.0f}" for kind in ("fetch", "feed", "revocation")]
        late = sum(wait > LIMIT for kind in ("fetch", "feed", "revocation") for wait in self.waits.get(kind, []))
        rules = sorted({rule for rule, _ in self.broken})
        result = "**Broken:** " + "; ".join(rules) if rules else "Passed"
        result += f"; **{late:,} late**" * bool(late)
        answers = sum(count for what, count in self.counts.items() if what.endswith(" instances"))
        cells = [*first, f"{self.counts['saved']:,}", f"{self.counts['fetches']:,}", answers, *worst, result]
        return "| " + " | ".join(map(str, cells)) + " |"


def more_blind_spots() -> list[str]:
    base = ["sent 10 near b r n d", "saved 20 d 0"]
    pin, reseed = "change 22 25 pin b 0 0 true", "change 22 25 reseed b 0 0 true"
    renewed = [reseed, "sent 26 near b r m e", "saved 27 e 0"]
    doctored = {
        "": [pin, *renewed, "look 30 40 b 0 true 2 false", "retire 30 40 near b failed", "pack 50 1 b e d"],
        "A1": ["follow 30 f near b", "left 20000 f", "control 100 900", "outage 9000 9900 near"],
        "A2": ["audit 30 40"],
        "P1": [pin, "retire 21 26 near b 1"],
        "P2": ["change 11 12 unpin b 0 0 false", pin, "look 30 40 b 0 false 0 false"],
        "P3": [reseed, "look 30 40 b 0 false 0 false"],
        "P4": ["revoke 22 25 near b done", "look 30 40 b 0 false 0 false"],
        "P5": ["retire 22 25 near b 1", "look 30 40 b 0 false 0 false"],
        "P6": [*renewed, "pack 50 1 b d e"],
        "K4": ["cold 30 jdk25 1"],
        "K5": ["dropped 30 jdk25 9 1"],
    }
    found = {rule: " ".join(name[:2] for name, _ in Audit(base + more).broken) for rule, more in doctored.items()}
    return blind_spots() + [rule for rule in doctored if found[rule] != rule]


def missed_forgeries(lines: list[str]) -> list[str]:
    """Spoils a real record in several ways at once, and returns the rules that do not notice."""
    rows, wanted = [line.split() for line in lines], {"B6", "C2", "B2"}
    stays = {row[6]: row for row in rows if row[0] == "sent" and row[3] in ("blue", "green")}
    last_audit = [row for row in rows if row[0] == "fetch" and len(row) == 8 and row[7] in stays][-3:]
    last_audit[0].pop()
    last_audit[1][7] = "0" * 16
    last_audit[2][4] = "other"
    lost = next(d for row in rows if row[0] in ("got", "poll") for d in row[3:] if d in stays)
    for row in rows:
        if row[0] in ("got", "poll"):
            row[3:] = [word for word in row[3:] if word not in stays or stays[word][4] != stays[lost][4]]
            wanted.add("C4" if row[0] == "poll" else "A1")
        elif row[0] == "instance":
            row[4] = "other"
            wanted.add("B1")
        elif row[0] == "look" and row[5] == "true":
            row[5] = "false"
            wanted.add("P2")
    noticed = {rule[:2] for rule, _ in Audit([" ".join(row) for row in rows]).broken}
    return sorted(wanted - noticed)


def judge(lines: list[str], *first: object) -> Audit:
    assert not more_blind_spots(), more_blind_spots()
    audit = Audit(lines)
    audit.report()
    print(audit.row(*first), flush=True)
    return audit


if __name__ == "__main__":
    is_wrong = False
    for path in map(Path, sys.argv[1:]):
        lines = path.read_text().splitlines()
        is_wrong |= bool(judge(lines, path.stem).broken)
        print("forgeries that went unnoticed:", *missed_forgeries(lines) or ["none"])
    sys.exit(is_wrong)
