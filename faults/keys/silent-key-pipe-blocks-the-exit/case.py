import os
import subprocess

from rig import BIN, FW, cluster, local, main, need, spawn, within

JOB = """public class Job {
  public static void main(String[] args) {
    for (long start = System.nanoTime(); System.nanoTime() - start < 2_000_000_000L; ) {}
    System.out.println("done");
  }
}"""
STARTS = "run", "java --", "java --stats stats.json --"


def case():
    cluster(local(0))
    with open("Job.java", "w") as out:
        out.write(JOB)
    need(subprocess.call([BIN + "javac", "--release", "17", "-d", "job", "Job.java"]) == 0, "javac failed")

    def ending(start, has_writer):
        pipe = f"pipe{STARTS.index(start)}{has_writer}"
        os.mkfifo(pipe, 0o600)
        if has_writer:
            spawn(["cp", "key", pipe], "writer.log")
        settings = dict(os.environ, FLEETWARM_CACHE=local(0), FLEETWARM_KEY_FILE=pipe)
        job = spawn([FW, *start.split(), "-cp", "job", "Job"], pipe + ".log", env=settings)
        need(within(60, lambda: "done" in open(pipe + ".log").read()), "the job did not run")
        if within(8, lambda: job.poll() is not None):
            return f"status {job.returncode}"
        job.terminate()
        return "an exit only at SIGTERM" if within(5, lambda: job.poll() is not None) else "no exit, even at SIGTERM"

    endings = []
    for start in STARTS:
        need(ending(start, True) == "status 0", "the control failed")
        endings.append(ending(start, False))
        print(f"{start}: expected status 0, as with a writer; got {endings[-1]}")
    return set(endings) == {"status 0"}


main(case)
