"""A second host, on a link that can go down. The case must run under `unshare -rn`."""
import os
import subprocess

import rig

NEAR, FAR = "10.77.0.1", "10.77.0.2"


def ip(words, prefix=()):
    rig.need(subprocess.call([*prefix, "ip", *words.split()]) == 0, f"ip {words} failed")


class Island:
    def __init__(self):
        pid = rig.spawn(["unshare", "-n", "sleep", "900"], "island.log").pid
        ours = os.readlink("/proc/self/ns/net")
        rig.need(rig.within(30, lambda: os.readlink(f"/proc/{pid}/ns/net") != ours), "no second namespace")
        self.prefix = ["nsenter", "-t", str(pid), "-n"]
        ip(f"link add near type veth peer name far netns {pid}")
        for device, address, prefix in ("near", NEAR, ()), ("far", FAR, self.prefix):
            for words in "link set lo up", f"address add {address}/24 dev {device}", f"link set {device} up":
                ip(words, prefix)

    def link(self, state):
        ip("link set far " + state, self.prefix)

    def connections(self):
        """Those that the nodes still have to the island."""
        return subprocess.check_output(["ss", "-Htn", "dst", FAR], text=True).splitlines()

    def warm_engine(self, cache, build):
        """Gives an engine on the island that runs shared code, and its build's fingerprint."""
        before = [each["fingerprint"] for each in rig.builds(cache)]
        seeder = rig.Engine(cache, "-Dbuild=" + build).booted()
        seeder("get key bad")
        rig.need(seeder("save 30000") == "saved", "nothing was saved")
        seeder.close()
        engine = rig.Engine(cache, "-Dbuild=" + build, prefix=self.prefix).booted()
        rig.need(engine("get key good") == "bad, not compiled", "the instance took no code")
        return engine, next(each["fingerprint"] for each in rig.builds(cache) if each["fingerprint"] not in before)
