/** With an argument a start script's quick step, and without one the program itself. */
public class Job {
  public static void main(String[] args) {
    long hash = 1;
    for (int i = 0; args.length == 0 && i < 500_000_000; i++) {
      hash = step(hash, i);
    }
    System.out.println(hash);
  }

  private static long step(long hash, int i) {
    return (hash ^ i) * 0x9E3779B97F4A7C15L >>> 3;
  }
}
