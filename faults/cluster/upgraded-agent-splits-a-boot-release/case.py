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


def with_code():
    return {build["fingerprint"]: build for build in r.status()["builds"] if build["entries"]}


def name_of(service, version):
    """Any other version would stand for its release whatever the code."""
    return f"{service}-{version}.0-SNAPSHOT"


def seed(service, version, is_boot, launcher):
    """Gives the new build, or None if the seeder has heard of a revocation before it has saved code."""
    before = with_code().keys()
    for ms in "500", "4000", "16000":
        words = "java", "--seed", "--name", name_of(service, version), "--", *JVM, *package(version, is_boot), ms
        said = r.run(*words, launcher=launcher)[1]
        if added := with_code().keys() - before:
            return added.pop()
        if "its build is revoked" in said:
            return None
    return broken("the seeder saved nothing: " + said)


def must(*words):
    status, said = r.run(*words)
    return said if status == 0 else broken(said)


def judge(title, expected, got, is_right):
    print(f"== {title}\nexpected: {expected}\ngot:      {got}")
    return is_right


def holds(kind, service, is_boot):
    seed("old" + service, 1, is_boot, OLD)
    must("revoke", name_of("old" + service, 1), "--expect", "0")
    later = seed("old" + service, 1, is_boot, r.launcher)
    is_revoked = later is None or with_code()[later]["revoked"]
    got = "revoked" if is_revoked else "served"
    results = [judge(f"{kind}: a revoked release gets the new agent", "revoked", got, is_revoked)]

    first = seed(service, 1, is_boot, OLD)
    must("pin", name_of(service, 1))
    newest = seed(service, 2, is_boot, r.launcher)
    later = seed(service, 1, is_boot, r.launcher)
    said = r.run("retire", "--dry-run", later)[1]
    results.append(judge(f"{kind}: a pinned release gets the new agent", "it is pinned", said, "is pinned" in said))

    must("unpin", first)
    Path(r.work, "policy").write_text(service + " unused-for 1s\n")
    time.sleep(2)
    said = must("expire", "--policy", "policy")
    results.append(judge(f"{kind}: that was a rollback from 2.0", "2.0 stays", said, newest in with_code()))
    return all(results)


holds("control, a plain jar", "cart", is_boot=False) or broken("a control failed")
sys.exit(int(not holds("a Boot jar", "pay", is_boot=True)))
