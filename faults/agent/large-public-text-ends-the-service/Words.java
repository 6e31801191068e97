/** Keeps a large text, as of a dictionary, in a constant. It needs under half of its heap. */
public class Words {
  static final String TEXT = "fleet warm".repeat(Integer.getInteger("megabytes") * 100_000);

  static int letterAt(int place) {
    return TEXT.charAt(place % TEXT.length());
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      sum += letterAt(i);
    }
    System.in.read();
    System.out.println("the sum is " + sum);
  }
}
