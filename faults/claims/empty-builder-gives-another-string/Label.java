/** Tests for an empty text by identity. In JDK 25 an empty builder gives the literal. */
public class Label {
  static String of(String first, String last) {
    String name = new StringBuilder().append(first).append(last).toString();
    return name == "" ? "anonymous" : "named '" + name + "'";
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      of(i % 3 == 0 ? "" : "Ada", i % 2 == 0 ? "" : "King");
    }
    System.in.read();
    System.out.println(of(args[1], ""));
  }
}
