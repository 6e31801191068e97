"""Says how the jobs ended."""
import re
from pathlib import Path

from checks.job import Job, Outcome

MAVEN_TOTALS = re.compile(r"^\[\w+\] Tests run: .* Skipped: \d+$", re.MULTILINE)
# Maven's list of the tests that failed, which stands far above the end of its output.
MAVEN_FAILURES = re.compile(r"^\[ERROR\] (?:Failures|Errors): *\n(.*?)^\[ERROR\] Tests run:", re.MULTILINE | re.DOTALL)
# A job that needs the machine to itself has not had it, if the host took more than this.
MOST_STOLEN = 0.05
# What those jobs print for a breach that is no matter of time.
NOT_LATENESS = re.compile(r"^BROKEN (?!B7/C5 |B8 a start within)|a node has exited", re.MULTILINE)


def verdict(outcome: Outcome) -> str:
    return {0: "right", 1: "wrong"}.get(outcome.status, "broken")


def lacked_the_machine(job: Job, outcome: Outcome, logs: Path) -> bool:
    is_starved = job.is_alone and outcome.stolen > MOST_STOLEN
    return is_starved and outcome.status in (1, 2) and not NOT_LATENESS.search(output(job, logs))


def mark(job: Job, outcome: Outcome, logs: Path) -> str:
    if not job.is_enforced or (job.is_open and verdict(outcome) != "broken"):
        return "open"
    if outcome.status == 0:
        return "passed"
    return "unfair" if lacked_the_machine(job, outcome, logs) else "FAILED"


def output(job: Job, logs: Path) -> str:
    return (logs / f"{job.name}.log").read_text(errors="replace")


def evidence(printed: str) -> list[str]:
    """The lines of a failed job's output that say what went wrong."""
    failures = [line[:300] for tests in MAVEN_FAILURES.findall(printed) for line in tests.splitlines()]
    return failures[:80] or printed.splitlines()[-80:]


def headline(job: Job, outcome: Outcome, logs: Path) -> str:
    took = f"{outcome.cost.wall_s:.0f} s, {outcome.cost.cpu_s:.0f} s of CPU"
    if outcome.stolen >= 0.01:
        took += f", {outcome.stolen:.0%} of the machine's time stolen"
    return f"{mark(job, outcome, logs):6} {verdict(outcome):6} {job.area}/{job.name} ({took})"


def one(job: Job, outcome: Outcome, logs: Path) -> None:
    print(headline(job, outcome, logs), *MAVEN_TOTALS.findall(output(job, logs)), sep="\n", flush=True)


def summary(outcomes: dict[Job, Outcome], logs: Path) -> bool:
    """Returns whether every enforced job passed."""
    marks = {job: mark(job, outcome, logs) for job, outcome in outcomes.items()}
    failed = [job for job in outcomes if marks[job] == "FAILED"]
    unfair = [job for job in outcomes if marks[job] == "unfair"]
    reported = [verdict(outcome) for job, outcome in outcomes.items() if marks[job] == "open"]
    for job in unfair + failed:
        print(f"== {job.name}", *evidence(output(job, logs)), sep="\n")
    for job in unfair + failed:
        print(headline(job, outcomes[job], logs))
    print(f"Logs are in {logs}")
    print(
        f"Of the open cases, {reported.count('wrong')} went wrong as expected, {reported.count('right')} were right,",
        f"and {reported.count('broken')} could not run.",
    )
    skipped = len(reported) + len(unfair)
    print(f"{len(outcomes) - len(failed) - skipped} passed, {len(failed)} failed, {skipped} skipped")
    return not failed
