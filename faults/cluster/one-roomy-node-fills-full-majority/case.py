import contextlib
import threading
import time

from rig import Clients, Rig, case, could_not_run

DISK_MB = 560  # A node refuses entries from 512 MB free on.


def fill(clients):
    with contextlib.suppress(RuntimeError, OSError):
        clients("fill", "big", 1400, 500_000)


def trial(title, small):
    r = Rig(3, start=False)
    for slot in small:
        r.small_disk(slot, DISK_MB)
    r.restart(*r.members)
    reader, seeder = Clients(r, "64m"), Clients(r, "256m")
    (digest,) = reader("publish", "pay", "r", 1, 100)
    threading.Thread(target=fill, args=[seeder], daemon=True).start()
    began, least, fell = time.time(), DISK_MB, time.time()

    def are_full():
        return all("full:" in r.log(slot) for slot in (0, 1))

    while (time.time() - fell < 10 or not are_full()) and time.time() - began < 200:  # Until the disks stop filling.
        if (free := min(r.free_mb(0), r.free_mb(1))) < least:
            least, fell = free, time.time()
        time.sleep(0.2)
    assert are_full()
    exits, fetch = [node.poll() for node in r.nodes.values()], reader("fetch", "pay", digest, 3000)[0]
    print(title)
    print("  expected: nodes 0 and 1 say 'full', keep most of their 512 MB, and go on serving")
    print(f"  got:      {least} MB free, exit statuses {exits}, fetch of another build's saved entry: {fetch}")
    seeder.close(), reader.close(), r.close()
    return least < 256 or exits != [None] * 3 or fetch != "whole"


case(
    lambda: could_not_run("the control failed")
    if trial("control: three small disks", [0, 1, 2])
    else trial("two small disks and a large one", [0, 1])
)
