#!/usr/bin/env python3
"""Prints a trial's worst times for each stretch, by when an entry was saved or a request began.

usage: trial_table.py SECONDS_A_ROW FOLDER...

The folders are those that trial.py's machines have made. An entry that a follower lacks counts with its age.
"""
import json
import lzma
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean

import trial_plan as plan

if len(sys.argv) < 3:
    sys.exit(__doc__)
STEP, FOLDERS = int(sys.argv[1]), list(map(Path, sys.argv[2:]))
records = [json.loads(lzma.decompress(path.read_bytes())) for f in FOLDERS for path in f.glob("record*.xz")]
START_MS = records[0]["start"] * 1000
rows = defaultdict(lambda: defaultdict(list))


def add(what, at_ms, value):
    rows[int((at_ms - START_MS) // 1000 // STEP * STEP)][what].append(value)


def time_news():
    """Gives how many entries some follower lacked 5 s after their save, when its JVM ended."""
    saved, last, lacked = defaultdict(dict), defaultdict(int), 0
    for record in records:
        for build, routine, sent_ms, saved_ms in record["saves"]:
            add("save", sent_ms, ((saved_ms or min(record["at"], sent_ms + 60_000)) - sent_ms) / 1000)
            if saved_ms:
                saved[build][routine] = saved_ms
    for record in records:
        arrivals = {(build, routine): rest for build, routine, *rest in record["arrivals"]}
        is_overload = record["role"] == "followers" and record["at"] < START_MS + 1000 * plan.END
        for build in [] if is_overload else record["builds"]:
            for routine, saved_ms in saved[build].items():
                at_ms, lacking = arrivals.get((build, routine), (0, 1))
                lacked += bool(lacking) and saved_ms < record["at"] - 5000
                last[build, routine] = max(last[build, routine], record["at"] if lacking else at_ms)
    for (build, routine), at_ms in last.items():
        saved_ms = saved[build][routine]
        add("hot" if build < 100 else "new" if build == 600 else "feed", saved_ms, max(0, at_ms - saved_ms) / 1000)
    return lacked


def time_requests():
    """Gives how many starts had only part of their pack, and how many saved entries were called absent."""
    short = absent = 0
    for record in records:
        for began_ms, ended_ms, entries in record["starts"]:
            add("p.start" if record["role"] == "probe" else "start", began_ms, (ended_ms - began_ms) / 1000)
            short += entries < plan.PACK_ENTRIES
        for began_ms, saved_ms, fetched_ms, fed_ms, is_absent in record["probes"]:
            add("p.save", began_ms, ((saved_ms or record["at"]) - began_ms) / 1000)
            absent += is_absent
            for what, at_ms in [("p.fetch", fetched_ms), ("p.feed", fed_ms)] if saved_ms else []:
                add(what, saved_ms, ((at_ms or record["at"]) - saved_ms) / 1000)
    return short, absent


def read_notes():
    for folder in FOLDERS:
        for note in map(json.loads, (folder / "notes.jsonl").read_text().splitlines()):
            at_ms, is_node = START_MS + 1000 * note["t"], folder.name.startswith("node")
            if note["kind"] == "rates" and is_node:
                add("cores", at_ms, sum(v for k, v in note.items() if k.startswith("thread")) / 100)
                for what, key in ("kpkt", "OutSegs"), ("kretr", "RetransSegs"), ("kconn", "PassiveOpens"):
                    add(what, at_ms, note.get(key, 0) / 1000)
            elif note["kind"] == "rates":
                add("clients", at_ms, note.get("busy", 0) / 100)
            elif note["kind"] == "scrape":
                add("kfoll", at_ms, note.get("followers", 0) / 1000)
                add("ready", at_ms, note["ready"] == 200)
            elif note["kind"] not in ("fill", "counters"):
                print(folder.name, note)


lacked, (short, absent) = time_news(), time_requests()
read_notes()
SPREAD, WORST = ["feed", "hot", "save", "start"], ["new", "p.save", "p.fetch", "p.feed", "p.start"]
WORST, MEAN = WORST + ["cores", "kpkt", "kretr", "kconn", "clients"], ["kfoll", "ready"]
EVENTS = {second // STEP * STEP: name for name, second in vars(plan).items() if name.isupper()}
print("   s", *(f"{k + ' 50/99/max':>17}" for k in SPREAD), *(f"{k:>7}" for k in WORST + MEAN))
for second in range(0, plan.END, STEP):
    row = {what: sorted(values) for what, values in rows[second].items()}
    cells = [
        " ".join(f"{row[k][int(part * (len(row[k]) - 1))]:5.2f}" for part in (0.5, 0.99, 1)) if k in row else " " * 17
        for k in SPREAD
    ]
    cells += [f"{(max if k in WORST else mean)(row[k]):7.2f}" if k in row else " " * 7 for k in WORST + MEAN]
    print(f"{second:4}", *cells, EVENTS.get(second, "").lower())
wrong = sum(record["wrong"] for record in records)
print(
    f"wrong entries {wrong}, called absent {absent}, lacked at the end {lacked}, starts without all of a pack {short}"
)
