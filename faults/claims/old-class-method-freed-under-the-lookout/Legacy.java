/** Loads an old library's class at its start, and uses it only later. */
public class Legacy {
  static int fees(int n) {
    return Old.fee0(n)
        + Old.fee1(n)
        + Old.fee2(n)
        + Old.fee3(n)
        + Old.fee4(n)
        + Old.fee5(n)
        + Old.fee6(n)
        + Old.fee7(n);
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("busy")) {
      for (int i = 0; i < 3_000_000; i++) {
        fees(i);
      }
      return;
    }
    Class.forName("Old", args[0].equals("initialized"), Legacy.class.getClassLoader());
    System.in.read();
    long sum = fees(1);
    System.gc();
    Thread.sleep(300);
    System.gc();
    for (int i = 0; i < 40; i++) {
      Class.forName("Later$C" + i);
      Thread.sleep(50);
    }
    System.out.println(sum + fees(2));
  }
}
