import glob
import shutil
import signal
import time

from rig import Engine, builds, cluster, end, local, main, must, need, within


def case():
    cache = local(0)
    nodes = []

    def restart(wipes):
        for node in nodes:
            end(node)
        for folder in glob.glob("data-*/") if wipes else []:
            shutil.rmtree(folder)
        nodes[:] = cluster(cache)

    def seed():
        seeder = Engine(cache).booted()
        seeder("get key bad")
        need(seeder("save 20000") == "saved", "nothing was saved")
        seeder.close()

    def purge():
        build = builds(cache)[0]["fingerprint"]
        must("revoke", "--cache", cache, build)
        must("revoke", "--lift", "--purge", "--cache", cache, build)

    def drops(was_purged):
        restart(wipes=True)
        if was_purged:
            seed()
            purge()
        engine = Engine(cache).booted()
        restart(wipes=True)
        seed()
        need(within(70, lambda: engine.stat("entries_received")), "the instance does not follow the new cluster")
        time.sleep(0.5)
        need(engine("get key good") == "bad, not compiled", "the instance took no code")
        engine.child.send_signal(signal.SIGSTOP)
        restart(wipes=False)  # So the nodes forget it at once.
        purge()
        engine.child.send_signal(signal.SIGCONT)
        has_dropped = within(12, lambda: engine("get key good").startswith("good"))
        print(f"== purged in the old cluster too: {was_purged}\nexpected: it drops the code\ngot:      {has_dropped}")
        engine.close()
        return has_dropped

    need(drops(False), "the control failed")
    return drops(True)


main(case)
