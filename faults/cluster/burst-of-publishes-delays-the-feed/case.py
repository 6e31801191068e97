import time

from rig import Clients, Rig, case

SEEDERS, ENTRIES, BYTES = 22, 1700, 4000


def main():
    r = Rig(3)
    c, seeders = Clients(r), Clients(r, "2g")
    c("watch", "instance", "pay")
    assert c("booted", "instance", 60_000) == ["true"]

    def worst_ms(goes_on):
        saved = []
        while goes_on(len(saved)):
            saved += c("publish", "pay", "*", 1, 100)
            time.sleep(0.3)
        return max(map(int, c("delays", "instance", 300_000, *saved)))

    print("control: expected each entry within 2000 ms of its save, got", worst_ms(lambda count: count < 5))
    seeders("crowd", "pay", SEEDERS, ENTRIES, BYTES, 8)
    worst = worst_ms(lambda count: count < 100 and int(c("count", "instance")[0]) < SEEDERS * ENTRIES)
    print(f"beside a burst of {SEEDERS * ENTRIES * BYTES // 10**6} MB: expected the same, got", worst)
    return worst > 2000


case(main)
