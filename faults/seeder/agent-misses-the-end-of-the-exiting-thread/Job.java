public class Job {
  static long mix(long sum, int i) {
    return sum * 31 + (i ^ sum >>> 7);
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int round = 0; round < 30; round++) {
      for (int i = 0; i < 100_000; i++) {
        sum = mix(sum, i);
      }
      Thread.sleep(100);
    }
    System.out.println(sum);
    if (args[0].equals("exit")) {
      System.exit(0);
    }
  }
}
