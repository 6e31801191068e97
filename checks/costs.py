"""What each job took when it was last measured."""
from dataclasses import dataclass
from pathlib import Path

TABLE = Path(__file__).with_name("costs.tsv")


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float

    @property
    def cores(self) -> float:
        return self.cpu_s / max(self.wall_s, 1)


UNMEASURED = Cost(wall_s=60, cpu_s=90)


def read() -> dict[str, Cost]:
    rows = (line.split("\t") for line in TABLE.read_text().splitlines()[1:])
    return {name: Cost(float(wall_s), float(cpu_s)) for name, wall_s, cpu_s in rows}


def write(table: Path, costs: dict[str, Cost]) -> None:
    rows = (f"{name}\t{cost.wall_s:.0f}\t{cost.cpu_s:.0f}\n" for name, cost in sorted(costs.items()))
    table.write_text("job\twall_s\tcpu_s\n" + "".join(rows))
