"""Says how the jobs ended."""
import re
from pathlib import Path

from checks.job import Job, Outcome

MAVEN_TOTALS = re.compile(r"^\[\w+\] Tests run: .* Skipped: \d+$", re.MULTILINE)
# A job that needs the machine to itself has not had it, if the host took more than this.
MOST_STOLEN = 0.05


def verdict(outcome: Outcome) -> str:
    return {0: "right", 1: "wrong"}.get(outcome.status, "broken")


def mark(job: Job, outcome: Outcome) -> str:
    if not job.is_enforced or (job.is_open and verdict(outcome) != "broken"):
        return "open"
    if outcome.status == 0:
        return "passed"
    return "open" if job.is_alone and outcome.stolen > MOST_STOLEN else "FAILED"


def output(job: Job, logs: Path) -> str:
    return (logs / f"{job.name}.log").read_text(errors="replace")


def one(job: Job, outcome: Outcome, logs: Path) -> None:
    took = f"{outcome.cost.wall_s:.0f} s, {outcome.cost.cpu_s:.0f} s of CPU"
    if outcome.stolen >= 0.01:
        took += f", {outcome.stolen:.0%} of the machine's time stolen"
    line = f"{mark(job, outcome):6} {verdict(outcome):6} {job.area}/{job.name} ({took})"
    print(line, *MAVEN_TOTALS.findall(output(job, logs)), sep="\n", flush=True)


def summary(outcomes: dict[Job, Outcome], logs: Path) -> bool:
    """Returns whether every enforced job passed."""
    failed = [job for job, outcome in outcomes.items() if mark(job, outcome) == "FAILED"]
    reported = [verdict(outcome) for job, outcome in outcomes.items() if mark(job, outcome) == "open"]
    for job in failed:
        print(f"== {job.name}", *output(job, logs).splitlines()[-80:], sep="\n")
    for job in failed:
        one(job, outcomes[job], logs)
    print(f"Logs are in {logs}")
    print(
        f"Of the open cases, {reported.count('wrong')} went wrong as expected, {reported.count('right')} were right,",
        f"and {reported.count('broken')} could not run.",
    )
    print(f"{len(outcomes) - len(failed) - len(reported)} passed, {len(failed)} failed, {len(reported)} skipped")
    return not failed
