"""drive.py LAUNCHER WILDFLY PORT: serves the same traffic as plain java and as a seeder, in a real control group."""
import contextlib
import http.client
import os
import subprocess
import sys
import threading
import time
import traceback

launcher, home, port = sys.argv[1:4]
own = next((line.split(":")[2].strip() for line in open("/proc/self/cgroup") if ":memory:" in line), None)
group = f"/sys/fs/cgroup/memory{own}/case-{os.getpid()}"
JAVA = [os.environ["JAVA_HOME"] + "/bin/java"]
CODE = ["--code", home + "/modules", "--code", home + "/standalone/deployments/app.war", "--not-code", "/content"]
OPENED = "lang lang.invoke lang.reflect io net security util util.concurrent".split()
SERVER = [
    *"-XX:+UseG1GC -XX:ActiveProcessorCount=2 -Xms64m -Xmx256m -XX:MaxDirectMemorySize=320m".split(),
    *(f"--add-opens=java.base/java.{each}=ALL-UNNAMED" for each in OPENED),
    "--add-opens=java.management/javax.management=ALL-UNNAMED",
    "--add-opens=java.naming/javax.naming=ALL-UNNAMED",
    f"-Dlogging.configuration=file:{home}/standalone/configuration/logging.properties",
    *("-jar", home + "/jboss-modules.jar", "-mp", home + "/modules", "org.jboss.as.standalone"),
    f"-Djboss.home.dir={home}",
    f"-Djboss.socket.binding.port-offset={int(port) - 8080}",
]


def traffic():
    def ask(method, path="", body=None):
        server.request(method, "/app/r/x" + path, body, {"Content-Type": "application/json"})
        answer = server.getresponse()
        return answer.status, answer.read()

    for _ in range(300):
        server = http.client.HTTPConnection("127.0.0.1", int(port), timeout=100)
        with contextlib.suppress(OSError):
            if ask("GET", "/6")[0] == 200:
                break
        time.sleep(1)
    for i in range(20_000):
        status, body = ask("GET", f"/{i % 5000}")
        if status == 200:
            ask("POST", body=body)
    for i in range(300):
        assert ask("PUT")[0] == 204
        time.sleep(0.05)
        for more in range(5):
            ask("GET", f"/{i + more}")


def kills():
    return int(open(group + "/memory.oom_control").read().split()[-1])


def serves(title, command):
    """Gives its peak of anonymous memory in MiB, or None if the kernel killed it."""
    before, peaks, done = kills(), [0], threading.Event()

    def watch():
        while not done.wait(0.05):
            peaks.append(int(dict(map(str.split, open(group + "/memory.stat")))["rss"]) >> 20)

    threading.Thread(target=watch, daemon=True).start()
    enter = ["sh", "-c", f'echo $$ >{group}/cgroup.procs; exec "$@"', "sh"]
    process = subprocess.Popen([*enter, *command, *SERVER], stdin=subprocess.DEVNULL, stdout=open("pod.log", "a"))
    try:
        traffic()
    except (OSError, http.client.HTTPException):
        if kills() == before:
            raise
    finally:
        done.set()
        process.terminate()
        process.wait()
    lives = kills() == before
    print(f"== {title}: a peak of {max(peaks)} MiB")
    print(f'expected: it serves\ngot:      {"it serves" if lives else "the kernel killed it"}', flush=True)
    return max(peaks) if lives else None


def main():
    os.mkdir(group)
    try:
        limit_mib = serves("control: plain java", JAVA) * 10 // 9 + 1
        with open(group + "/memory.limit_in_bytes", "w") as limit:
            limit.write(str(limit_mib << 20))
        return 0 if serves(f"a seeder in {limit_mib} MiB", [launcher, "java", "--auto-seed", *CODE, "--"]) else 1
    finally:
        while open(group + "/cgroup.procs").read():
            time.sleep(0.1)
        os.rmdir(group)


try:
    status = main()
except Exception:
    print("the case could not run:", traceback.format_exc())
    status = 2
sys.exit(status)
