"""The command line."""
import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from checks import ROOT, catalog, cores, costs, report, schedule
from checks.job import Job, Outcome

# The tests have deadlines, so the rest of the cores stays free for their bursts.
BUSY_SHARE = 0.7


def room() -> schedule.Room:
    ours = os.sched_getaffinity(0)
    if os.geteuid() != 0:  # Its jobs share the machine's ports.
        return schedule.Room(ours, float("inf"), 1, cores.Slack())
    # JOBS=30 takes a fifth off a full run on 32 cores. It is off because it starves Maven's jobs, which then come
    # near their limits. Set it for a few cases on a shared machine. See journal/faster-checks.md.
    if "JOBS" in os.environ:
        return schedule.Room(ours, float("inf"), int(os.environ["JOBS"]), cores.Slack())
    return schedule.Room(ours, BUSY_SHARE * len(ours), 2 * len(ours), cores.Slack())


def main() -> bool:
    parser = argparse.ArgumentParser(
        "check",
        description="Runs the formatters, linters, tests and fault cases.",
        epilog="LOGS names the folder for logs. JOBS fixes how many jobs run at once.",
    )
    parser.add_argument(
        "names", nargs="*", metavar="NAME", help="lint, unit, integration, numbers, jdks, jdk21, or a folder in faults/"
    )
    parser.add_argument("--launcher", type=Path, help="run only fault cases, against this launcher")
    parser.add_argument("--jdk", type=Path, help="run on the JDK in this folder, and on no other")
    arguments = parser.parse_args()
    if arguments.jdk:
        if not (arguments.jdk / "bin/javac").exists():
            parser.error(f"there is no JDK in {arguments.jdk}")
        os.environ.update(JAVA25_HOME=str(arguments.jdk.resolve()), OTHER_JDKS="")
        os.environ.pop("JAVA21_HOME", None)
    launcher = arguments.launcher.absolute() if arguments.launcher else ROOT / "fleetwarm"
    suites = [] if arguments.launcher else catalog.suites()
    try:
        cases = catalog.cases(launcher)
        others = [] if arguments.launcher else catalog.on_other_jdks(cases) + catalog.on_jdk_21(cases)
        jobs = catalog.select(suites + cases + others, arguments.names)
    except LookupError as unknown:
        parser.error(str(unknown))
    # A checkout builds itself at its first command, and again once its stamp is gone.
    built = ROOT / "target/fleetwarm/lib"
    if any(job.area == "jdk21" for job in jobs) and not (built / "hotspot/hotspot-21.jar").exists():
        (built / "built").unlink(missing_ok=True)
    if set(jobs) - set(suites) and subprocess.run([launcher, "--help"], stdout=subprocess.DEVNULL).returncode != 0:
        return False

    logs = Path(os.environ.pop("LOGS", "") or tempfile.mkdtemp()).resolve()
    logs.mkdir(parents=True, exist_ok=True)
    outcomes: dict[Job, Outcome] = {}
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.closing(schedule.run(jobs, costs.read(), room(), logs)) as ended:
        for job, outcome in ended:
            outcomes[job] = outcome
            report.one(job, outcome, logs)
    costs.write(logs / costs.TABLE.name, {job.name: outcome.cost for job, outcome in outcomes.items()})
    return report.summary(outcomes, logs)


try:
    sys.exit(0 if main() else 1)
except KeyboardInterrupt:
    sys.exit("check: stopped")
