/** Runs a method so often, and waits until its input ends. It is an empty agent too. */
public class Idle {
  public static void premain(String option) {}

  static int tally(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) tally(i);
    System.out.println("idle");
    System.in.read();
  }
}
