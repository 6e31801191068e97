import time

from rig import Engine, cluster, local, main, need


def case():
    cache = local(0, 1, 2)
    cluster(cache)
    engine = Engine(cache).booted()
    engine("many key 20 1000")
    need(engine("save 20000") == "saved", "nothing was saved")

    def passes(pause, tries):
        for _ in range(tries):
            time.sleep(pause)
            said = engine("save 0")
            if said == "saved":
                break
        print(f"== save(0) every {pause} s, up to {tries} times\nexpected: saved\ngot:      {said}")
        return said == "saved"

    need(passes(0.5, 20), "the control failed")
    return passes(3, 6)


main(case)
