from rig import Clients, Rig, case, could_not_run, now

ENTRIES, BYTES = 5_000, 30_000


def boot_ms(c, name, cohort):
    began = now()
    c("watch", name, "pay", cohort)
    c("booted", name, 120_000)
    took = now() - began
    if int(c("count", name)[0]) != ENTRIES:
        could_not_run("the pack is not whole")
    c("unwatch", name)
    return took


def main():
    r = Rig(1)
    c = Clients(r, "512m")
    c("fill", "pay", ENTRIES, BYTES)
    boot_ms(c, "first", "a")
    print(f"control: a pack of {ENTRIES * BYTES >> 20} MiB that is built takes {boot_ms(c, 'built', 'a'):.0f} ms")
    took = boot_ms(c, "unbuilt", "b")  # Each cohort has a pack of its own.
    print(f"expected: at most 2000 ms\ngot:      {took:.0f}")
    return took > 2000


case(main)
