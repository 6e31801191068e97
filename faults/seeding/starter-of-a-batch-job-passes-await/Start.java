import java.util.List;

/** Has a little hot code of its own, and then runs the job, here or in another JVM. */
public class Start {
  static long scanned;

  static int scan(int x) {
    return x * 17 ^ x >>> 5;
  }

  public static void main(String[] args) throws Exception {
    for (int round = 0; round < 40; round++, Thread.sleep(30)) {
      for (int i = 0; i < 100_000; i++) {
        scanned += scan(i);
      }
    }
    if (args[0].equals("here")) {
      // A tool that is no JVM may use more time than the job.
      new ProcessBuilder("sh", "-c", "ulimit -t 10; while :; do :; done").start().waitFor();
      Job.workUntil(cpuMs(ProcessHandle.current()) + 2_000);
      return;
    }
    String java = System.getProperty("java.home") + "/bin/java";
    ProcessBuilder job = new ProcessBuilder(java, "-Xmx64m", "-cp", "classes", "Start$Job");
    job.command().add("" + ProcessHandle.current().pid());
    if (args[0].equals("in-a-group")) {
      job.command().addAll(0, List.of("timeout", "900"));
    }
    System.exit(job.inheritIO().start().waitFor());
  }

  static long cpuMs(ProcessHandle process) {
    return process.info().totalCpuDuration().get().toMillis();
  }

  static class Job {
    static volatile long sum;

    static int price(int x) {
      return (x * 31 + 7) ^ (x >>> 3);
    }

    static void workUntil(long ms) {
      while (cpuMs(ProcessHandle.current()) < ms) {
        for (int i = 0; i < 3_000_000; i++) {
          sum += price(i);
        }
      }
    }

    public static void main(String[] args) {
      ProcessHandle starter = ProcessHandle.of(Long.parseLong(args[0])).get();
      workUntil(6 * cpuMs(starter));
      // On a busy machine, the starter has used more meanwhile.
      workUntil(2 * cpuMs(starter) + 5_000);
    }
  }
}
