"""Every job that there is."""
import dataclasses
import os
from pathlib import Path

from checks import ROOT
from checks.job import Job
from checks.schedule import CORES_FOR_DEADLINES

MAVEN_LIMIT_S = 5400
BY_HAND_LIMIT_S = 3600


def cases(launcher: Path) -> list[Job]:
    faults = ROOT / "faults"
    timed = {line.partition(" ")[0] for line in (faults / "unsteady.txt").read_text().splitlines()}
    # The loads of faults/deadlines overload a smaller machine, which only reports them.
    if len(os.sched_getaffinity(0)) < CORES_FOR_DEADLINES:
        timed |= {case.name for case in (faults / "deadlines").iterdir()}
    environment = {"JAVA_HOME": os.environ["JAVA25_HOME"]} if "JAVA25_HOME" in os.environ else {}
    return [
        Job(
            area=case.parent.name,
            name=case.name,
            command=[str(case / "run.sh"), str(launcher)],
            environment=environment,
            is_enforced=case.name not in timed,
            is_open=(case / "OPEN.md").exists(),
            is_alone=case.parent.name == "deadlines",
            is_by_hand=(case / "BY_HAND").exists(),
            limit_s=BY_HAND_LIMIT_S if (case / "BY_HAND").exists() else Job.limit_s,
        )
        for case in (script.parent for script in sorted(faults.glob("*/*/run.sh")))
        if case.parent.name != "lib"
    ]


def maven(name: str, *arguments: str) -> Job:
    return Job("maven", name, [str(ROOT / "checks/maven-in-a-copy"), *arguments], limit_s=MAVEN_LIMIT_S)


def lines_of(file: str) -> list[str]:
    return [line for line in (ROOT / "checks" / file).read_text().splitlines() if line and line[0] != "#"]


def on_jdk_21(jobs: list[Job]) -> list[Job]:
    """Some of those jobs once more, as NAME@21, on the JDK in JAVA21_HOME."""
    home = os.environ.get("JAVA21_HOME")
    if not home:
        return []
    rows = [line.split() for line in lines_of("on-jdk-21.txt")]
    left_out = select(jobs, [row[0][1:] for row in rows if row[0].startswith("-")])
    collectors = {row[0]: row[1] if row[1:] else "G1" for row in rows if not row[0].startswith("-")}
    return [
        dataclasses.replace(
            job,
            area="jdk21",
            name=f"{job.name}@21",
            environment={"JAVA_HOME": home, "COLLECTOR": f"-XX:+Use{collectors.get(job.name, 'G1')}GC"},
        )
        for job in select(jobs, list(collectors))
        if job not in left_out
    ]


def on_other_jdks(jobs: list[Job]) -> list[Job]:
    """Those jobs that depend on how the JVM was built, once more for each of OTHER_JDKS: NAME@1, NAME@2 and so on."""
    names = lines_of("on-every-jdk.txt")
    only = "-Dtest=ConformanceTest,UnrecordedWaysTest,CleanValuesTest", "-Dsurefire.failIfNoSpecifiedTests=false"
    conformance = maven("conformance", "-Dquick", "--projects=hotspot", "--also-make", *only, "test")
    homes = [home for home in os.environ.get("OTHER_JDKS", "").split(":") if home]
    return [
        dataclasses.replace(
            job, area="jdks", name=f"{job.name}@{number}", environment={"JAVA_HOME": home, "JAVA25_HOME": home}
        )
        for number, home in enumerate(homes, 1)
        for job in [conformance, *select(jobs, names)]
    ]


def numbers_of(jdk: str) -> Job:
    symbols = f"{os.environ.get('JDK_SYMBOLS')}/{jdk}.debug"
    return Job("numbers", f"numbers-of-jdk-{jdk}", ["python3", "-B", "-m", "checks.numbers", jdk, symbols])


def suites() -> list[Job]:
    return [
        numbers_of("21"),
        numbers_of("25"),
        Job("scripts", "lint", [str(ROOT / "checks/lint")]),
        Job("scripts", "runner", ["python3", "-B", "-m", "unittest", "checks.test_runner", "checks.test_account"]),
        maven("unit", "--fail-at-end", "package"),
        maven("integration", "-Dquick", "-Psamples,integration-only", "verify"),
    ]


def select(jobs: list[Job], names: list[str]) -> list[Job]:
    """The jobs that have one of these names or areas, or all if there are none. One that is run by hand needs its name."""
    areas = sorted({job.area for job in jobs})
    for name in set(names) - set(areas) - {job.name for job in jobs}:
        raise LookupError(f"there is no check named {name}. The areas are {', '.join(areas)}.")
    return [job for job in jobs if job.name in names or (not job.is_by_hand and (not names or job.area in names))]
