"""Checks a record against the promises. Alone: `check.py RECORD`. Times are milliseconds.

Besides what Clients.java writes, a record has these lines from load.py:
  fault FROM TO NAME         only to say when something happened
  outage FROM TO GROUP       the group may have had no majority, so the 2 s begin at TO
  minority FROM TO WHO       this group, or the node at this port, surely had none
  doubt FROM TO -            nodes were unconfirmed: answers may be partial, and none may say "absent"
  maybe FROM TO -            some node may have been unconfirmed
  ready FROM TO PORT STATUS  an answer of /ready
  control FROM TO            a fetch from a one-node cache with no faults, on the same cores
  lag FROM TO                the proxies were behind; it is shown beside a late answer, and excuses none
  instance AT KIND WANTED GOT INSTALLED, expect AT PROMISE OK WORDS, crash AT WORDS
"""
import bisect
import math
import sys
from collections import Counter, defaultdict
from types import SimpleNamespace as Item

LIMIT = 2000


class Record:
    def __init__(self, lines):
        self.rows, self.broken, self.counts = defaultdict(list), defaultdict(list), Counter()
        self.waits = defaultdict(list)
        for kind, at, *rest in map(str.split, lines):
            self.rows[kind].append([float(at), *rest])
        self.windows = {
            kind: sorted((a, float(b), word) for a, b, word in self.rows[kind])
            for kind in ("fault", "outage", "minority", "doubt", "maybe")
        }
        self.entries, self.asked_by, self.saves = {}, defaultdict(list), defaultdict(list)
        for at, group, build, routine, name, digest in self.rows["sent"]:
            self.entries[digest] = Item(
                sent=at,
                group=group,
                build=build,
                routine=routine,
                name=name,
                digest=digest,
                saved=math.inf,
                gone=math.inf,
            )
        retires = [
            Item(a=a, b=float(b), group=group, build=build, epoch=None if out == "failed" else int(out))
            for a, b, group, build, out in self.rows["retire"]
        ]
        for at, digest, epoch in sorted(self.rows["saved"]):
            e = self.entries[digest]
            e.saved, mine = at, [r for r in retires if r.build == e.build]
            # It must be there until a retire may have hit it, and gone once one surely has.
            e.kept = min(
                (r.a for r in mine if (r.b > e.sent if r.epoch is None else r.epoch > int(epoch))),
                default=math.inf,
            )
            e.gone = min((r.b for r in mine if r.epoch and (r.a > at or r.epoch > int(epoch))), default=math.inf)
            for key in e.name, e.routine:
                self.asked_by[e.build, key].append(e)
            self.saves[e.build].append(e)
        for r in retires:
            self.counts["retires"] += r.epoch is not None
            if r.epoch and (self.within("minority", r.a, r.b, r.group) or self.within("doubt", r.a, r.b)):
                self.breach("O11 a retire needs every member", r.a, r.build)
        for check in self.publishes, self.fetches, self.polls, self.feeds, self.keys, self.readiness, self.processes:
            check()

    def during(self, at):
        return next((name for a, _, name in self.windows["fault"][::-1] if a <= at), "calm")

    def breach(self, rule, at, what):
        self.broken[rule, self.during(at)].append(what)

    def meets(self, kind, began, ended, word=None):
        return any(a < ended and b > began and word in (None, whose) for a, b, whose in self.windows[kind])

    def within(self, kind, began, ended, word=None):
        return any(a < began and ended < b and word in (None, whose) for a, b, whose in self.windows[kind])

    def wait(self, kind, group, began, ended, what):
        """The longest stretch of a wait with a majority. It counts only while the control was prompt."""
        longest, first = 0, began
        for a, b, whose in self.windows["outage"]:
            if whose == group and a < ended and b > began:
                longest, began = max(longest, a - began), b
        waited = max(longest, ended - began)
        self.waits[kind].append(waited)
        if waited > LIMIT:
            noisy = any(a < ended and float(b) > first and float(b) - a > 300 for a, b in self.rows["control"])
            self.counts["late beside a slow control"] += noisy
            if not noisy:
                lag = sum(max(0, min(float(b), ended) - max(a, first)) for a, b in self.rows["lag"])
                words = f"{what}: {waited:.0f} ms, while the proxies lagged for {lag:.0f}"
                self.breach(f"B7/C5 {kind} within 2 s", ended - 1, words)

    def returned(self, build, digest, began):
        e = self.entries.get(digest)
        self.counts["entries read back"] += 1
        if not e:
            self.breach("C2 same bytes", began, f"{digest} was never sent")
        elif e.build != build:
            self.breach("B2/B10 same build", began, f"{e.name} of {e.build} went to {build}")
        elif began > e.gone:
            self.breach("O9 retired stays gone", began, e.name)

    def publishes(self):
        for e in self.entries.values():
            self.counts["saved"] += e.saved < math.inf
            if e.saved > e.sent + 30_000 and not self.meets("outage", e.sent, e.sent + 30_000, e.group):
                self.breach("C12/C13 a majority is enough", e.sent, e.name)
            if self.within("minority", e.sent, e.saved, e.group) or self.within("doubt", e.sent, e.saved):
                self.breach("B5/C1 saved needs a majority", e.sent, e.name)

    def fetches(self):
        for kind in "fetch", "ask":
            for began, ended, who, build, what, outcome, *got in self.rows[kind]:
                ended, found = float(ended), outcome in ("whole", "cut")
                self.counts["fetches"] += 1
                if kind == "fetch":
                    self.wait("fetch", who, began, ended, f"{who} {what} {outcome}")
                if found and self.within("minority", began, ended, who):
                    self.breach("C12 a minority refuses reads", began, f"{who} {what}")
                if outcome == "whole" and self.within("doubt", began, ended):
                    self.breach("C10 unconfirmed nodes call nothing absent", began, f"{who} {what}")
                for digest in got:
                    self.returned(build, digest, began)
                got = set(got)
                for e in self.asked_by[build, what] * found:
                    if e.saved < began and ended < e.kept and e.digest not in got:
                        if outcome == "whole":
                            self.breach("B6/C2/C3 saved is never absent", began, e.name)
                        elif len(got) < 1000 and not self.meets("maybe", began, ended):
                            self.breach("C7 saved can be fetched", began, e.name)

    def polls(self):
        """Each poll and whole pack owes all that was saved before it: of what is older than the pack, the routine."""
        pollers = {}
        for began, ended, who, port, build, kind, *got in sorted(self.rows["poll"]):
            p = pollers.setdefault(who, Item(boot=None, got=set(), routines=set(), checked=0))
            self.counts["polls"] += 1
            for digest in got:
                self.returned(build, digest, began)
                p.got.add(digest)
                p.routines.add(getattr(self.entries.get(digest), "routine", None))
            if self.within("minority", began, float(ended), port):
                self.breach("C12 a minority refuses reads", began, f"a poll at {port}")
            if kind != "feed":
                p.boot = float(ended)
            if kind == "partial" and not (self.meets("maybe", began, p.boot) or self.meets("outage", began, p.boot)):
                self.breach("C8 a confirmed majority gives whole packs", began, f"{who} at {port}")
            if kind == "boot" and self.within("doubt", began, p.boot):
                self.breach("C10 unconfirmed nodes call no pack whole", began, f"{who} at {port}")
            if kind in ("part", "partial"):
                continue
            saves = self.saves[build]
            while p.checked < len(saves) and (e := saves[p.checked]).saved < began:
                p.checked += 1
                if float(ended) < e.kept and e.routine not in p.routines:
                    self.breach("C4/C7 a poll brings every saved routine", began, f"{who} at {port}: {e.name}")
                elif float(ended) < e.kept and e.sent > p.boot and e.digest not in p.got:
                    self.breach(
                        "C4/C7 a poll brings every variant saved since the pack", began, f"{who} at {port}: {e.name}"
                    )

    def feeds(self):
        booted, left = ({who: at for at, who in self.rows[kind]} for kind in ("booted", "left"))
        got = defaultdict(dict)
        for at, who, *digests in self.rows["got"]:
            got[who] |= dict.fromkeys(digests, at)
        for began, who, group, build in self.rows["follow"]:
            self.counts["followers"] += 1
            boot, routines = booted.get(who, math.inf), {}
            if self.within("minority", began, boot, group):
                self.breach("C12 a minority refuses reads", began, f"the boot of {who}")
            for digest, at in got[who].items():
                self.returned(build, digest, began)
                if digest in self.entries:
                    routines.setdefault(self.entries[digest].routine, at)
            for e in self.saves[build]:
                came = got[who].get(e.digest) if e.sent > boot else routines.get(e.routine)
                since, until = max(e.saved, began), min(left.get(who, 0), e.kept)
                if (
                    not came
                    and e.sent > boot
                    and e.routine in routines
                    and until - since > 15_000
                    and not self.meets("outage", until - 5000, until, group)
                ):
                    self.breach("C4/C7 a follower gets every variant saved since the pack", since, f"{who}: {e.name}")
                elif since < until and (came or routines.get(e.routine) is None):
                    self.wait("feed", group, since, min(came or until, until), f"{group} follower {who} {e.name}")
        for began, ended, group, build, done, count in self.rows["herd"]:
            self.counts["boots in herds"] += 1
            self.waits["boot"].append(float(ended) - began)
            if done == "true" and self.within("minority", began, float(ended), group):
                self.breach("C12 a minority refuses reads", began, "a boot in a herd")
            if done != "true" or int(count) != len({e.routine for e in self.saves[build]}):
                self.breach("B11/C8 a herd gets its pack", began, f"booted {done}, {count} routines")

    def keys(self):
        for at, service, reader, build, request, outcome in self.rows["stray"]:
            foreign = service != (build.rpartition("/")[0] or "-")
            if foreign or reader == "true" and request in ("Publish", "Retire"):
                self.counts["requests with a wrong key " + outcome] += 1
                if outcome == "served":
                    rule = "S10 a key reaches only its service" if foreign else "S2 a reader changes nothing"
                    self.breach(rule, at, f"{request} of {build} with a key of {service}")
            else:
                self.counts["requests with a right key served"] += outcome == "served"

    def readiness(self):
        answered, probes = defaultdict(list), defaultdict(list)
        for began, ended, port, _, _, outcome, *_ in self.rows["ask"]:
            answered[port].append((float(ended), outcome in ("whole", "cut")))
        for began, ended, port, status in sorted(self.rows["ready"]):
            probes[port].append((began, status))
            if status == "200" and self.within("minority", began - 3000, float(ended), port):
                self.breach("C6 /ready notices silent peers", began, port)
        for port, seen in probes.items():
            asks, since = sorted(answered[port]), None
            for at, status in seen:
                since = (since or at) if status == "200" else None
                if since and at - since > 22_000:
                    recent = asks[bisect.bisect(asks, (at - 22_000,)) : bisect.bisect(asks, (at,))]
                    if recent and not any(ok for _, ok in recent):
                        self.breach("C6 /ready is 200 only while it answers", at, port)

    def processes(self):
        for at, kind, wanted, got, installed in self.rows["instance"]:
            self.counts.update({f"{kind} instances": 1, f"{kind} installs": int(installed)})
            if wanted != got:
                self.breach("B1/B9/J1/R1 same outputs", at, f"{kind} {got}")
        for at, promise, ok, *words in self.rows["expect"]:
            self.counts["scripted checks"] += 1
            if ok != "True":
                self.breach(promise, at, " ".join(words))
        for at, *words in self.rows["crash"]:
            self.breach("no crash", at, " ".join(words))

    def report(self):
        print(", ".join(f"{count:,} {what}" for what, count in self.counts.items()))
        for kind, waits in self.waits.items():
            waits.sort()
            print(
                f"{kind}: median {waits[len(waits) // 2]:.0f} ms, p99 {waits[len(waits) * 99 // 100]:.0f} ms, worst {waits[-1]:.0f} ms"
            )
        for (rule, fault), cases in self.broken.items():
            print(f"BROKEN {rule}: {len(cases)} times in '{fault}', such as {cases[-1]}")
        return bool(self.broken)


def blind_spots():
    """Doctors a tiny history in one way for each rule, and returns the rules that miss theirs."""
    base = ["sent 10 near b r n d", "saved 20 d 0"]
    boot = "poll 1 2 p 1 b boot"
    doctored = {
        None: ["fetch 30 40 near b n whole d", boot, "poll 30 40 p 1 b feed d"],
        "B6/C2/C3": ["fetch 30 40 near b n whole"],
        "C7": ["fetch 30 40 near b n cut"],
        "C2 same": ["fetch 30 40 near b q whole x"],
        "B2/B10": ["fetch 30 40 near other n whole d"],
        "B7/C5": ["fetch 30 2040 near b n whole d"],
        "B5/C1": ["minority 5 25 near"],
        "O9": ["retire 22 25 near b 1", "fetch 30 40 near b n whole d"],
        "C4/C7 a poll": [boot, "poll 30 40 p 1 b feed"],
        "O9 retired": ["retire 22 25 near b 1", "poll 30 40 p 1 b part d"],
        "C4/C7 a poll brings every saved": ["poll 30 40 p 1 b boot"],
        "C10": ["doubt 25 45 -", "fetch 30 40 near b q whole"],
        "C12": ["minority 25 45 1", "ask 30 40 1 b n whole d"],
        "C8": ["poll 30 40 p 1 b partial d"],
        "C10 unconfirmed nodes call no": ["doubt 25 45 -", "poll 30 40 p 1 b boot d"],
        "C12 a": ["minority 25 45 near", "herd 30 40 near b true 1"],
        "S10": ["stray 30 shop false pay/b Status served"],
        "S2": ["stray 30 pay true pay/b Publish served"],
        "C6": ["minority 25 9000 1", "ready 4000 4001 1 200"],
        "B11": ["herd 30 40 near b true 0"],
        "B1/": ["instance 30 small a b 0"],
    }
    judged = {rule: [r for r, _ in Record(base + more).broken] for rule, more in doctored.items()}
    return [
        rule for rule, found in judged.items() if len(found) != bool(rule) or rule and not found[0].startswith(rule)
    ]


if __name__ == "__main__":
    sys.exit(Record(open(sys.argv[1])).report())
