"""Judges a run of `lab herd company`, in which 50 builds are seeded, nodes die, and a herd of 800 starts."""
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
    worst: dict[str, int] = {}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        for line in lab.stdout:
            print(line, end="")
            worst |= {row: int(line.split()[-1]) for row in ROWS if line.startswith(row)}
            if len(worst) == len(ROWS) and max(worst.values()) > 2000:
                lab.terminate()  # Its last steps take minutes on nodes that are so busy.
                break
    print("expected: every delivery, a pack for the whole herd, and 2000 ms at most; got:", worst)
    return lab.returncode != 0 or max(worst[row] for row in ROWS) > 2000
