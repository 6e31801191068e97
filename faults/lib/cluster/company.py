"""Judges a run of `lab herd company`, in which 50 builds are seeded, nodes die, and a herd of 800 starts."""
import re
import resource
import subprocess
import sys

# A node then has 4,976 places for connections.
FILES = 8192
LOAD = "--seeders 50 --rate 20 --seconds 15 --herd 800 --whole 2 --packs 1 --routines 1000"
ROWS = "fetch, just saved", "fetch, any build", "saved to last feed"


def is_late(options: str) -> bool:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    command = [sys.argv[1], "lab", "herd", "company", *LOAD.split(), *options.split()]
    lab = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    print(lab.stdout)
    if lab.returncode:
        print("expected: every delivery, and a pack for the whole herd")
        return True
    worst = {row: int(re.findall(rf"^{row} .* (\d+)$", lab.stdout, re.MULTILINE)[0]) for row in ROWS}
    print("expected: 2000 ms at most; got:", worst)
    return max(worst.values()) > 2000
