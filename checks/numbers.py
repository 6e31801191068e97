"""Holds the numbers of a JDK's description against the debug information of a libjvm.so.

It prints those that differ. For a new JDK, these are the values that its description needs.
"""
import argparse
import re
import subprocess
import sys
from pathlib import Path

from checks import ROOT

DESCRIPTION = ROOT / "hotspot/src/main/jdk25/fleetwarm/hotspot/jdk/Description.java"
MEANINGS = Path(__file__).with_suffix(".txt")


def described(description: Path) -> dict[str, int]:
    numbers = description.read_text().partition("class Unpublished")[2].partition("private Unpublished")[0]
    return {name: int(value, 0) for name, value in re.findall(r"int (\w+) = (\d\w*);", numbers)}


def for_gdb(meaning: str) -> str:
    holder, is_offset, field = meaning.partition(".")
    return f"&((struct {holder} *) 0)->{field}" if is_offset else meaning


def work_out(meanings: list[str], symbols: Path) -> list[int | None]:
    """None stands for one that this JVM does not know."""
    commands = [f'--eval-command=printf "{i}=%ld\\n", (long) ({for_gdb(text)})' for i, text in enumerate(meanings)]
    gdb = ["gdb", "--batch", "--nx", "--eval-command=set language c++", *commands, str(symbols)]
    told = dict(re.findall(r"(\d+)=(-?\d+)\n", subprocess.run(gdb, capture_output=True, text=True).stdout))
    return [int(told[str(i)]) if str(i) in told else None for i in range(len(meanings))]


def main() -> bool:
    parser = argparse.ArgumentParser("python3 -m checks.numbers", description=__doc__)
    parser.add_argument("symbols", type=Path, help="the file with libjvm.so's debug information")
    parser.add_argument("description", type=Path, nargs="?", default=DESCRIPTION)
    arguments = parser.parse_args()
    numbers = described(arguments.description)
    rows = re.findall(r"^(\w+) (>= )?(.+)$", MEANINGS.read_text(), re.MULTILINE)
    agreeing = 0
    for (name, is_least, meaning), value in zip(rows, work_out([row[2] for row in rows], arguments.symbols)):
        ours = numbers.get(name)
        if value is None or ours is None:
            print(f"{name}: {'this JVM' if value is None else 'the description'} has no {meaning}")
        elif ours == value or (is_least and ours > value):
            agreeing += 1
        else:
            print(f"{name}: {meaning} is {value:#x}, not {ours:#x}")
    unlisted = sorted(numbers.keys() - {row[0] for row in rows})
    print(f"{agreeing} of {len(rows)} agree. {MEANINGS.name} leaves out: {', '.join(unlisted) or 'nothing'}")
    return agreeing == len(rows)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
