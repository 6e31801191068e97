public class Job {
  static volatile int events;

  static native void listen(int threads, int pauseMicros, boolean detaches);

  static void onEvent() {
    events++;
  }

  static long mix(long sum, int i) {
    return sum * 31 + String.format("%d %x", i, sum).hashCode();
  }

  public static void main(String[] args) throws Exception {
    System.load(args[0]);
    long sum = 0;
    for (int round = 0; round < 30; round++) {
      if (round == 25) {
        listen(Integer.parseInt(args[1]), Integer.parseInt(args[2]), args[3].equals("detach"));
      }
      for (int i = 0; i < 2_000; i++) {
        sum = mix(sum, i);
      }
      Thread.sleep(100);
    }
    System.out.println(sum);
  }
}
