import signal
import subprocess
import time

from rig import Rig, case, could_not_run, spawn

KEPT, OTHER = 3, 4


def members(r):
    return [line.split()[0] for line in r.admin("members").stdout.splitlines()]


def change(r, verb, slot):
    for _ in range(3):
        if r.admin("members", verb, r.names[slot], "--timeout", "20s").returncode == 0:
            return
    could_not_run("members", verb, "failed")


def remove(r, writes=None):
    """Interrupts the command, as Ctrl-C does, once a node has written so often. Slow disks keep the writes apart."""

    def written():
        return sum(log.stat().st_size for log in r.data(0).glob("store/*.log"))

    for slot in r.members:
        r.disk(slot, sync_ms=400)
    line = [r.cli, "members", "remove", r.names[KEPT], "--cache", r.cache(), "--key-file", r.key]
    size, command = written(), spawn(*line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while command.poll() is None and writes != 0:
        time.sleep(0.1)
        if writes and size != (size := written()):
            writes -= 1
    command.send_signal(signal.SIGTERM)
    command.wait()
    for slot in r.members:
        r.disk(slot)
    time.sleep(1)


def is_lost_after_the_undo(r):
    """Undoes the removal with its opposite, and then removes another node."""
    change(r, "add", KEPT)
    assert r.names[KEPT] in members(r)
    later = r.admin("members", "remove", r.names[OTHER], "--timeout", "20s")
    is_lost = r.names[KEPT] not in members(r)
    print(
        f"got:      it is {'gone' if is_lost else 'a member'}; removing {r.names[OTHER]} gave {later.returncode}",
        later.stderr.strip(),
    )
    if not is_lost:
        change(r, "add", OTHER)
    return is_lost


def main():
    r = Rig(5, disks=True)
    print(f"expected: once 'members add' has exited with 0, {r.names[KEPT]} stays a member")
    print("== control: the removal runs to its end")
    remove(r)
    if is_lost_after_the_undo(r):
        could_not_run("the control failed")
    for writes in 4, 3, 2, 5, 4, 3, 6, 1:
        print(f"== the removal is interrupted at its write number {writes}")
        remove(r, writes)
        if is_lost_after_the_undo(r):
            return True
    return False


case(main)
