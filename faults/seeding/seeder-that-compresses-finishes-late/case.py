import os
import subprocess
import sys

from rig import JVM, Rig, broken, until

SERVICE = """
public class Pages {
  static final byte[] PAGE = new byte[200_000];
  static int route(String line) {
    int hash = 0;
    for (int i = 0; i < line.length(); i++) hash = hash * 31 + line.charAt(i);
    return hash;
  }
  static int gzip() throws Exception {
    var out = new java.io.ByteArrayOutputStream();
    try (var zip = new java.util.zip.GZIPOutputStream(out)) { zip.write(PAGE); }
    return out.size();
  }
  static int digest(int hash) {
    for (byte next : PAGE) hash = hash * 31 ^ hash >>> 7 ^ next;
    return hash;
  }
  public static void main(String[] a) throws Exception {
    var random = new java.util.Random(1);
    for (int i = 0; i < PAGE.length; i++) PAGE[i] = (byte) ('a' + random.nextInt(9));
    for (int n = 0, sum = 0;; n++, Thread.sleep(10)) {
      sum += route("GET /pages/" + n + " HTTP/1.1");
      if (a[0].equals("gzip")) sum += gzip();
      else for (int i = 0; i < 20; i++) sum = digest(sum);
      if (sum == 42) System.out.println();
    }
  }
}
"""
MOST_CPU_SECONDS = 60

r = Rig(sys.argv[1], nodes=1)
r.up()
with open(r.work + "/Pages.java", "w") as source:
    source.write(SERVICE)
if subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", "pages", "Pages.java"], cwd=r.work).returncode:
    broken("javac failed")


def is_seeded(work):
    name = work + "-1"
    seeder = r.spawn(work, "java", "--auto-seed", "--name", name, "--", *JVM, "-cp", "pages", "Pages", work)

    def cpu_seconds():
        with open(f"/proc/{seeder.pid}/stat") as stat:
            return sum(map(int, stat.read().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def is_done():
        return "has saved the code" in r.log(work)

    until(lambda: is_done() or cpu_seconds() > MOST_CPU_SECONDS, 600) or broken("it does not run: " + r.log(work))
    code, said = r.run("await", "--auto-seed", "--name", name, "--timeout", "30s" if is_done() else "1s")
    print(f"== each request runs {work}\nexpected: await gives 0")
    print(f"got:      {code} after {cpu_seconds():.0f} s of the seeder's CPU time: {said}", flush=True)
    seeder.kill()
    return code == 0


is_seeded("digest") or broken("the control failed")
sys.exit(int(not is_seeded("gzip")))
