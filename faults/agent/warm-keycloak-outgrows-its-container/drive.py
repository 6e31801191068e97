"""drive.py LAUNCHER KEYCLOAK PORT [DATABASE]: with a database, it takes the build for seeded."""
import contextlib
import json
import os
import shlex
import shutil
import subprocess
import sys
import threading
import time
import traceback
import urllib.error
import urllib.request

launcher, home, port = sys.argv[1:4]
NAME = "sso-26.4.7"
OPTIONS = ["--name", NAME]
OPENID = "/realms/shop/protocol/openid-connect"
own = next((line.split(":")[2].strip() for line in open("/proc/self/cgroup") if ":memory:" in line), None)
group = f"/sys/fs/cgroup/memory{own}/case-{os.getpid()}"


def ask(path, body=None, headers={}):
    with contextlib.suppress(urllib.error.HTTPError):
        return urllib.request.urlopen(
            urllib.request.Request(f"http://127.0.0.1:{port}{path}", body, headers), timeout=60
        ).read()


def admin():
    answer = ask(
        "/realms/master/protocol/openid-connect/token",
        b"grant_type=password&client_id=admin-cli&username=admin&password=admin",
    )
    return {"Authorization": "Bearer " + json.loads(answer)["access_token"], "Content-Type": "application/json"}


def traffic(rounds):
    for i in range(rounds):
        if i % 100 == 0:
            headers = admin()
        for secret in (b"s3", b"bad"):
            ask(OPENID + "/token", b"grant_type=client_credentials&client_id=svc&client_secret=" + secret)
        for path in (
            "/realms/shop/.well-known/openid-configuration",
            OPENID + "/certs",
            f"{OPENID}/auth?client_id=no{i % 20}",
        ):
            ask(path)
        for path in (f"users?search=u{i % 20}&max=5", f"users/count?search=u{i % 20}", "roles"):
            ask("/admin/realms/shop/" + path, None, headers)


@contextlib.contextmanager
def pod(options, is_limited=False):
    environment = dict(os.environ, KC_BOOTSTRAP_ADMIN_USERNAME="admin", KC_BOOTSTRAP_ADMIN_PASSWORD="admin")
    if options:
        with open("java", "w") as script:
            script.write(f'#!/bin/sh\nexec {shlex.join([launcher, "java", *options])} -- "$@"\n')
        os.chmod("java", 0o755)
        environment["JAVA"] = os.path.abspath("java")
    enter = ["sh", "-c", f'echo $$ >{group}/cgroup.procs; exec "$@"', "sh"] if is_limited else []
    process = subprocess.Popen(
        [
            *enter,
            home + "/bin/kc.sh",
            "start",
            "--optimized",
            "--http-enabled=true",
            "--http-host=127.0.0.1",
            f"--http-port={port}",
            "--hostname=http://sso.test",
            "--cache=local",
            f"--db-url=jdbc:h2:file:{os.getcwd()}/db/kc;NON_KEYWORDS=VALUE",
        ],
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=open("pod.log", "a"),
        stderr=subprocess.STDOUT,
    )
    try:
        for _ in range(1000):
            with contextlib.suppress(OSError):
                if process.poll() is not None or ask("/realms/master"):
                    break
            time.sleep(0.3)
        yield
    finally:
        process.terminate()
        process.wait()


def seed():
    with pod(None):
        realm = {
            "realm": "shop",
            "enabled": True,
            "clients": [{"clientId": "svc", "secret": "s3", "serviceAccountsEnabled": True}],
            "users": [{"username": f"u{i}", "enabled": True} for i in range(60)],
        }
        ask("/admin/realms", json.dumps(realm).encode(), admin())
    with pod(["--auto-seed", *OPTIONS]):
        end = time.time() + 1200
        while (
            time.time() < end
            and subprocess.run(
                [launcher, "await", "--auto-seed", *OPTIONS, "--timeout", "1s"], capture_output=True
            ).returncode
        ):
            traffic(500)


def kills():
    return int(open(group + "/memory.oom_control").read().split()[-1])


def fits(title, options, limit_mib):
    """Gives its peak of anonymous memory in MiB, or None if the kernel killed it."""
    with open(group + "/memory.limit_in_bytes", "w") as limit:
        limit.write(str(limit_mib << 20))
    before, peak, done = kills(), [0], threading.Event()

    def watch():
        while not done.wait(0.05):
            peak.append(int(dict(map(str.split, open(group + "/memory.stat")))["rss"]) >> 20)

    threading.Thread(target=watch, daemon=True).start()
    with contextlib.suppress(OSError):
        os.remove("stats.json")
    with pod([*options, "--stats", os.path.abspath("stats.json")], True):
        try:
            traffic(300)
        except OSError:
            if kills() == before:
                raise
        done.set()
    lives = kills() == before
    installs = json.load(open("stats.json"))["installed_from_cache"] if os.path.exists("stats.json") else None
    print(f"== {title}, in {limit_mib} MiB: a peak of {max(peak)} MiB, and {installs} installs")
    print(f'expected: it serves\ngot:      {"it serves" if lives else "the kernel killed it"}', flush=True)
    if lives and options == OPTIONS and not installs:
        raise RuntimeError("the instance got no shared code")
    return max(peak) if lives else None


def main():
    os.mkdir(group)
    try:
        if len(sys.argv) > 4:
            shutil.copytree(sys.argv[4], "db")
        else:
            seed()
        away = ["--cache", "127.0.0.1:1", *OPTIONS]
        peak = fits("control: the cache is away", away, 560)
        if not peak:
            return 2
        roomy = fits("warm", OPTIONS, 560)
        tight = peak * 11 // 10
        if not all(fits("control: the cache is away", away, tight) for _ in range(2)):
            return 2
        return 0 if all([roomy, *(fits("warm", OPTIONS, tight) for _ in range(2))]) else 1
    finally:
        os.rmdir(group)


try:
    status = main()
except Exception:
    print("the case could not run:", traceback.format_exc())
    status = 2
sys.exit(status)
