import io
import os
import shutil
import subprocess
import sys
import time
import zipfile
from pathlib import Path

from rig import JVM, SERVICE, Rig, broken, release

TOOLS = "spring-boot-loader-tools"
jar = Path.home() / f".m2/repository/org/springframework/boot/{TOOLS}/3.5.7/{TOOLS}-3.5.7.jar"
if not jar.exists():
    get = "org.apache.maven.plugins:maven-dependency-plugin:3.6.1:get"
    subprocess.run(["mvn", "-q", "-B", get, "-Dtransitive=false", f"-Dartifact=org.springframework.boot:{TOOLS}:3.5.7"])
jar.exists() or broken("Maven did not fetch Spring Boot's loader")
loader = zipfile.ZipFile(io.BytesIO(zipfile.ZipFile(jar).read("META-INF/loader/spring-boot-loader.jar")))
OLD = release("160ad050")

r = Rig(sys.argv[1], nodes=1)
r.up()


def package(version, is_boot):
    folder = Path(r.work, f"{'boot' if is_boot else 'plain'}{version}")
    if not folder.exists():
        classes, manifest = folder, "Main-Class: Shop"
        if is_boot:
            loader.extractall(folder)
            classes = folder / "BOOT-INF/classes"
            manifest = "Main-Class: org.springframework.boot.loader.launch.JarLauncher\nStart-Class: Shop"
        (folder / "META-INF").mkdir(parents=True, exist_ok=True)
        (folder / "META-INF/MANIFEST.MF").write_text(f"Manifest-Version: 1.0\n{manifest}\n")
        (source := Path(r.work, "Shop.java")).write_text(SERVICE % version)
        javac = [os.environ["JAVA_HOME"] + "/bin/javac", "-J-XX:TieredStopAtLevel=1", "--release", "17"]
        subprocess.run([*javac, "-d", classes, source]).returncode and broken("javac failed")
        os.rename(shutil.make_archive(folder, "zip", folder), f"{folder}.jar")
    return ["-jar", f"{folder}.jar"]


def served(name):
    builds = r.status()["builds"]
    return {each["fingerprint"] for each in builds if each["entries"] and name in each["names"] and not each["revoked"]}


def start(name, is_boot, launcher, *options):
    """Gives what it said, and the builds that it has added."""
    before = served(name)
    words = ["java", *options, "--name", name, "--", *JVM, *package(int(name[-3]), is_boot), "1000"]
    return r.run(*words, launcher=launcher)[1], served(name) - before


def seed(name, is_boot, launcher):
    said, added = start(name, is_boot, launcher, "--seed")
    return (added or broken("the seeder saved nothing: " + said)).pop()


def must(*words):
    status, said = r.run(*words)
    return said if status == 0 else broken(said)


def stays_revoked(title, service, is_boot):
    name = service + "-1.0"
    seed(name, is_boot, OLD)
    must("revoke", name)
    added = start(name, is_boot, r.launcher, "--seed")[1]
    print(f"== {title}: {name} is revoked, and then gets the new agent\nexpected: 0 builds are served")
    print(f"got:      {len(added)} builds are served")
    return not added


def stays_pinned(title, service, is_boot):
    name = service + "-1.0"
    seed(name, is_boot, OLD)
    must("pin", name)
    later = seed(name, is_boot, r.launcher)
    said = r.run("retire", later)[1]
    print(f"== {title}: {name} is pinned, and then gets the new agent\nexpected: its new build is pinned")
    print(f"got:      {said}")
    return later in served(name)


def keeps_the_newest(title, service, is_boot):
    seed(service + "-1.0", is_boot, OLD)
    newest = seed(service + "-2.0", is_boot, r.launcher)
    seed(service + "-1.0", is_boot, r.launcher)
    Path(r.work, "policy").write_text(service + " unused-for 1s\n")
    time.sleep(3)
    said = must("expire", "--policy", "policy")
    print(f"== {title}: release 2 comes with the new agent, and is rolled back\nexpected: {service}-2.0 stays")
    print(f"got:      {said}")
    return newest in served(service + "-2.0")


CHECKS = (stays_revoked, stays_pinned, keeps_the_newest)
if not all([check("control, a plain jar", name, False) for check, name in zip(CHECKS, ("cart", "till", "mart"))]):
    broken("a control failed")
sys.exit(int(not all([check("a Boot jar", name, True) for check, name in zip(CHECKS, ("pay", "shop", "ledger"))])))
