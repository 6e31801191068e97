import re

from rig import case, could_not_run
from rot import flip, flip_at, keeps_later_saves, largest


def flip_index(r):
    """A table ends with a list of its blocks' names, each with its offset as a varint."""
    table = largest(r, 0, "*.sst")
    offset = re.findall(rb"rocksdb\.index([\x80-\xff]*[\x00-\x7f])", table.read_bytes())[-1]
    flip_at(table, 100 + sum((byte & 127) << 7 * place for place, byte in enumerate(offset)))


def main():
    if not keeps_later_saves("control, a bit of a table's data changes", lambda r: flip(r, 0)):
        could_not_run("the control failed")
    return not keeps_later_saves("a bit of its index changes", flip_index)


case(main)
