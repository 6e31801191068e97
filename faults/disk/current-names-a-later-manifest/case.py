import time

from rig import Clients, Rig, case, could_not_run
from scenes import restart_loses_a_save


def loses(title, bits):
    """A lone node is its own majority, so what it acknowledges is saved."""
    r = Rig(1)
    c = Clients(r, "256m")
    assert c("publish", "pay", "early", 1, 100)
    current = r.data(0) / "store/CURRENT"
    line = bytearray(current.read_bytes())
    line[len("MANIFEST-")] ^= bits
    with open(current, "r+b") as file:
        file.write(line)
    time.sleep(3)
    return restart_loses_a_save(r, c, title, 5_000)


def main():
    if loses("control, no bit is flipped", 0) or loses("control, a digit becomes a letter", 0x40):
        could_not_run("a control failed")
    return loses("a 0 becomes a 1", 1)


case(main)
