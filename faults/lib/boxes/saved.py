"""Entries that must outlast each step with the chart."""

import os
from pathlib import Path

from boxes import run


class Saved:
    def __init__(self, image, home, work):
        self.image, self.folder, self.count = image, work / "saved", 0
        source = Path(__file__).with_name("Saved.java")
        run(f"{os.environ['JAVA_HOME']}/bin/javac", "-cp", f"{home}/lib/tools/*", "-d", self.folder, source)
        run("install", "-m644", work / "fleet.key", self.folder)

    def check(self, step):
        """Fetches all that were saved so far, and saves one more."""
        cache = ",".join(f"fleetwarm-{i}.fleetwarm.fleetwarm.svc:7400" for i in range(3))
        env = {"FLEETWARM_CACHE": cache, "FLEETWARM_KEY_FILE": "/saved/fleet.key"}
        command = ["java", "-Xmx64m", "-cp", "/saved:/opt/fleetwarm/lib/tools/*", "Saved", str(self.count)]
        box = self.image.start("builder", command, 10001, env, [(self.folder, "/saved", "ro")])
        assert box.process.wait() == 0, f"after {step}: {box.output()}"
        self.count += 1
