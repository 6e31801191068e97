import time

from rig import Engine, Link, builds, local, main, need, node, ready, tool, within


def case():
    # Only the instance goes through the thin link.
    Link(local(0), local(1), rate=200_000)
    node(local(1), local(0), local(0))
    ready(local(1))

    def revoke_after(name, count, received):
        seeder = Engine(local(1), "-Dbuild=" + name).booted()
        seeder(f"many key {count} 10000")
        need(seeder("save 30000") == "saved", "the seeder saved nothing")
        seeder.close()
        build = [each["fingerprint"] for each in builds(local(1)) if each["entries"] == count][0]
        engine = Engine(local(0), "-Dbuild=" + name)
        need(within(40, lambda: engine.stat("entries_received") >= received), "no code came")
        need(
            "revoked " in tool("revoke", "--cache", local(1), "--timeout", "1s", build)[1],
            "the revocation is not saved",
        )
        time.sleep(5)
        return count - int(engine(f"many key {count} 10000").split()[0])

    control, got = revoke_after("control", 349, 349), revoke_after("case", 350, 1)
    print("expected: 5 s after the revocation is saved, no key gets the shared code")
    print(f"control, revoked after its download of 3.5 MB: {control} keys got it")
    print(f"got, revoked during the download: {got} keys got it")
    need(control == 0, "the control failed")
    return got == 0


main(case)
