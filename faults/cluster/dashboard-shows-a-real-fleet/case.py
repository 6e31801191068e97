"""Has promtool run deploy/monitoring on what a real node and a real instance offer."""

import json
import os
import re
import sys
from pathlib import Path

from fleet import Fleet, broken, until

f = Fleet(sys.argv[1], nodes=1, beside_agent=False)
r = f.rig
monitoring = Path(r.launcher).parent / "deploy/monitoring"
rules = (monitoring / "alerts.yaml").read_text()
panels = {
    p["title"]: p["targets"][0]["expr"] for p in json.loads((monitoring / "dashboard.json").read_text())["panels"]
}
WARM = 'fleetwarm_node_instances{service="mart",state="warm"} 1'


def scrape(i, *awaited):
    def with_all():
        text = r.get(i, "/metrics")[1]
        return all(sample in text for sample in awaited) and text

    return until(with_all, 120) or broken(f"never: {awaited}")


def series(text, job, first_hour):
    """The same values each minute, for three hours."""
    return [
        {
            "series": f'{name}{{job="{job}",instance="{job}",{labels}}}',
            "values": f"_x{60 * first_hour + 1} {float(value):f}+0x180",
        }
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.M)
    ]


def gives(query, samples):
    for variable, value in ("$service", ".*"), ("$__range", "2h"):
        query = query.replace(variable, value)
    return {"expr": query, "eval_time": "150m", "exp_samples": [{"labels": k, "value": v} for k, v in samples.items()]}


def fires(*alerts):
    return gives(
        'count by (alertname) (ALERTS{alertstate="firing"})', {f'{{alertname="Fleetwarm{a}"}}': 1 for a in alerts}
    )


def check(what, inputs, *queries):
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": queries}]
    Path(r.work, "test.json").write_text(json.dumps({"rule_files": [str(monitoring / "alerts.yaml")], "tests": tests}))
    code, said = r.run("test", "rules", "test.json", launcher=os.environ["PROMTOOL"])
    f.expect(what, code == 0, said)


def changed(text, **values):
    for name, value in values.items():
        text, count = re.subn(rf"^(fleetwarm_\w+_{name}(\{{.*\}})?) .*", rf"\1 {value}", text, count=1, flags=re.M)
        f.expect(f"there is a metric {name}", count)
    return text


r.up()
host, port = r.addresses[0].split(":")
r.addresses.append(f"{host}:{int(port) + 1}")
f.send("buy")
f.start("seeder", "--auto-seed", "--name", "mart-1.2.0")
f.is_done("seeder") or broken("nothing was seeded")
f.stop("seeder")
f.starts_warm("warm", "buy", "--metrics", r.addresses[1]) or broken("the instance is cold")
node = scrape(0, WARM, "\nfleetwarm_node_ready 1")
r.spawn("plain", "java", "--name", "pay-1", "--", "-XX:ReservedCodeCacheSize=8m", "-cp", "mart", "Mart")
plain = "\n".join(
    re.findall(r"^fleetwarm_node_plain_start.*", scrape(0, "plain_starts_total{", "start_timestamp_seconds{"), re.M)
)
instance = scrape(1, "fleetwarm_instance_warm 1", "fleetwarm_instance_cache_reachable 1")
node = re.sub(r'^fleetwarm_node_instances\{(?!.*"warm").*', "", node, flags=re.M)  # The seeder may linger.

check(
    "a healthy fleet shows as warm, with no alert",
    series(node, "node", 0) + series(instance, "mart", 1),
    fires(),
    gives(panels.pop("Share of warm starts"), {'{job="mart"}': 1}),
    gives(panels.pop("Ready nodes"), {"{}": 1}),
)
node = changed(node, members=4, full=1, stored_bytes=9, disk_quota_bytes=10)
node += WARM.replace('warm"} 1', 'no entries"} 3') + '\nfleetwarm_node_peer_lag_seconds{peer="b:1"} 99\n'
check(
    "a troubled one shows why",
    series(node, "node", 0) + series(changed(instance, cache_reachable=0), "mart", 0),
    fires(
        "ServiceIsCold",
        "InstancesMissTheCache",
        "MemberIsAway",
        "ChangeIsUnfinished",
        "CacheIsFull",
        "CacheIsFillingUp",
    ),
    gives(panels.pop("Share of instances that are warm"), {'{service="mart"}': 0.25}),
    gives(panels.pop("Why the others are cold"), {'{service="mart",state="no entries"}': 3}),
    gives(panels.pop("Quota used"), {'{instance="node",job="node"}': 0.9}),
)
check("so does a dead cache", series("fleetwarm_node_ready 0", "node", 0), fires("CacheIsDown", "NodeIsNotReady"))
plain = series(changed(plain, start_timestamp_seconds=100 * 60), "node", 1) + series(
    "fleetwarm_node_ready 1", "node", 0
)
starts, labels = panels.pop("Starts as plain java"), '{service="pay",cause="jvm-options"}'
check("the first plain start shows", plain, fires("ServiceStartsPlain"), gives(starts, {labels: 1}))
next(each for each in plain if "_total" in each["series"])["values"] = "5x59 7x19 stale 7x19 stale 1x60"
check("older ones, a lost scrape and a node's restart add none", plain, gives(starts, {labels: 3}))
home = Path(r.launcher).parent
jars = f"{home / 'target/fleetwarm' if (home / 'pom.xml').exists() else home}/lib/tools/*"
build = next(each["fingerprint"] for each in r.status()["builds"] if each["names"] == ["mart-1.2.0"])
r.run("-cp", jars, str(Path(__file__).with_name("Reports.java")), build, launcher=os.environ["JAVA_HOME"] + "/bin/java")
slow = "\n".join(re.findall(r"^fleetwarm_node_(?:build_|ready).*", scrape(0, "fleetwarm_node_build_slow{"), re.M))
bounds = [f'{{service="mart",build="{build[:16]}",bound="{bound}"}}' for bound in ("low", "estimate", "high")]
check(
    "a slow build shows what it costs, once for all nodes",
    series(slow, "node", 0) + series(slow, "other", 0),
    fires("BuildIsSlow"),
    gives(panels.pop("Cores saved"), {'{service="mart"}': -3}),
    gives(panels.pop("Steady speed"), dict.fromkeys(bounds, 0.5)),
    gives(panels.pop("CPU time saved by a start"), dict.fromkeys(bounds, 16)),
    gives(
        panels.pop("Where cores are saved and spent"),
        {f'{{service="mart",part="{k}"}}': v for k, v in dict(starts=2, speed=-4, seeders=0, controls=-1).items()},
    ),
    gives(
        panels.pop("Instances that are measured"),
        {f'{{service="mart",group="{k}"}}': v for k, v in dict(warm=8, handing_over=0, control=8, seeder=0).items()},
    ),
)
f.expect("those were all panels and alerts", not panels and rules.count("alert:") == 10, list(panels))
f.finish()
