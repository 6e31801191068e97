import os

from rig import case, could_not_run
from rot import flip_at, keeps_later_saves, largest


def main():
    if not keeps_later_saves("control, the log is cut", lambda r: os.truncate(largest(r, 0, "*.log"), 100_000)):
        could_not_run("the control failed")
    return not keeps_later_saves("a bit of the log changes", lambda r: flip_at(largest(r, 0, "*.log"), 100_000))


case(main)
