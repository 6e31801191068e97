"""Works out the numbers of a JDK's description from the debug information of a libjvm.so.

It prints those that the description has otherwise, and fails unless there are none.
"""
import argparse
import re
import subprocess
import sys
from pathlib import Path

from checks import ROOT

MEANINGS = Path(__file__).with_suffix(".txt")
NUMBER = re.compile(r"(?<=int )(\w+) = (\d\w*);")
BY_HAND = "by hand"
AT_LEAST = ">= "


def meanings_in(jdk: str) -> list[tuple[str, str]]:
    rows = re.findall(r"^(\w+)(?:@(\d+))? (.+)$", MEANINGS.read_text(), re.MULTILINE)
    special = {name for name, only, _ in rows if only == jdk}
    return [(name, meaning) for name, only, meaning in rows if only == (jdk if name in special else "")]


def for_gdb(meaning: str) -> str:
    holder, is_offset, field = meaning.removeprefix(AT_LEAST).partition(".")
    return f"&((struct {holder} *) 0)->{field}" if is_offset else holder


def work_out(meanings: list[str], symbols: Path) -> list[int | None]:
    """None stands for one that this JVM does not know."""
    commands = [f'--eval-command=printf "{i}=%ld\\n", (long) ({for_gdb(text)})' for i, text in enumerate(meanings)]
    gdb = ["gdb", "--batch", "--nx", "--eval-command=set language c++", *commands, str(symbols)]
    told = dict(re.findall(r"(\d+)=(-?\d+)\n", subprocess.run(gdb, capture_output=True, text=True).stdout))
    return [int(told[str(i)]) if str(i) in told else None for i in range(len(meanings))]


def main() -> bool:
    parser = argparse.ArgumentParser("python3 -m checks.numbers", description=__doc__)
    parser.add_argument("jdk", choices=["21", "25"])
    parser.add_argument("symbols", type=Path, help="the file with libjvm.so's debug information")
    parser.add_argument("--write", action="store_true", help="put the numbers into the description")
    arguments = parser.parse_args()
    if not arguments.symbols.is_file():
        parser.error(f"there is no file {arguments.symbols}")
    description = ROOT / f"hotspot/src/main/jdk{arguments.jdk}/fleetwarm/hotspot/jdk/Description.java"
    source = description.read_text()
    part = source[source.index("class Unpublished") : source.index("private Unpublished")]
    numbers = {name: int(value, 0) for name, value in NUMBER.findall(part)}

    rows = [row for row in meanings_in(arguments.jdk) if row[0] in numbers]
    faults = [f"{name}: {MEANINGS.name} does not say what it is" for name in sorted(numbers.keys() - dict(rows))]
    rows = [row for row in rows if not row[1].startswith(BY_HAND)]
    changed = {}
    for (name, meaning), value in zip(rows, work_out([row[1] for row in rows], arguments.symbols)):
        if value is None:
            faults.append(f"{name}: this JVM has no {meaning}")
        elif numbers[name] < value or (numbers[name] > value and not meaning.startswith(AT_LEAST)):
            print(f"{name}: {meaning} is {value:#x}, not {numbers[name]:#x}")
            changed[name] = f"{name} = 0x{value:X};"
    if arguments.write:
        description.write_text(source.replace(part, NUMBER.sub(lambda old: changed.get(old[1], old[0]), part)))
    print(*faults, f"{len(dict(rows))} of {len(numbers)} numbers have a meaning; {len(changed)} differed", sep="\n")
    return not faults and (arguments.write or not changed)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
