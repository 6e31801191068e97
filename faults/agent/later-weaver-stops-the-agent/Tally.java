/** A service with one hot method. */
public class Tally {
  static int tally(int count) {
    return count * 31 + 7;
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      tally(i);
    }
    System.in.read();
    System.out.println(tally(1) + " after " + Calls.count + " calls");
  }
}
