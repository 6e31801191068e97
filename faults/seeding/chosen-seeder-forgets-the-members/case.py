import threading
import time

from rig import FW, builds, cluster, end, local, main, need, spawn, within


def case():
    def fleet(first, down):
        """Returns how many entries the build gains once both first seeders and that node are dead."""
        listed, given = local(first, first + 1, first + 2), local(first)
        nodes = cluster(listed)

        def instance(name, cache):
            log = f"{name}{first}.log"
            return (
                spawn(
                    [
                        FW,
                        "java",
                        "--auto-seed",
                        "--cache",
                        cache,
                        "--",
                        "-XX:+UseSerialGC",
                        "-Xmx256m",
                        "-cp",
                        "classes",
                        "Service",
                        f"traffic{first}",
                    ],
                    log,
                ),
                lambda: open(log).read(),
            )

        seeders = [instance(name, listed) for name in "ab"]
        need(within(30, lambda: all("seed" in said() for _, said in seeders)), "no seeders were chosen")
        others = [instance(name, given) for name in "cd"]
        time.sleep(6)
        for child in nodes[down], seeders[0][0], seeders[1][0]:
            end(child)
        time.sleep(1)
        before = sum(build["entries"] for build in builds(listed))
        within(40, lambda: all("seed" in said() for _, said in others))
        others.append(instance("e", listed))
        open(f"traffic{first}", "w").close()
        end_at, entries = time.time() + 50, 0
        while entries == 0 and time.time() < end_at:
            time.sleep(3)
            entries = sum(build["entries"] for build in builds(listed)) - before
        results[first] = entries, [said().strip() for _, said in others]

    results = {}
    threads = [threading.Thread(target=fleet, args=each) for each in ((0, 1), (10, 0))]
    for step in threading.Thread.start, threading.Thread.join:
        for thread in threads:
            step(thread)
    need(len(results) == 2, "a fleet did not start")
    print("expected, with two nodes of three up: new seeders add entries within 50 s")
    print("control, another node than the given one is down: %d entries; the instances said %s" % results[0])
    print("got, the given node is down: %d entries; the instances said %s" % results[10])
    need(results[0][0] > 0, "the control failed")
    return results[10][0] > 0


main(case)
