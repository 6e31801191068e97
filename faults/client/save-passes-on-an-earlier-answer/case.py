import time

from rig import Engine, builds, cluster, local, main, must, need


def case():
    cache = local(0)
    cluster(cache)

    def second_save(name, is_retired):
        engine = Engine(cache, "-Dbuild=" + name).booted()
        engine("many key 20 1000")
        need(engine("save 60000") == "saved", "nothing was saved")
        while engine("save 0") == "saved":
            pass
        if is_retired:
            fingerprint = builds(cache)[0]["fingerprint"]
            time.sleep(10)  # A slow poller's answer is kept fresh for longer.
            engine("save 0")
            must("retire", "--cache", cache, fingerprint)
        return engine("save 20000")

    got, control = second_save("one", True), second_save("two", False)
    print(f"expected a failure after the retire; control, without it: {control}; got: {got}")
    need(control == "saved", "the control failed")
    return got != "saved"


main(case)
