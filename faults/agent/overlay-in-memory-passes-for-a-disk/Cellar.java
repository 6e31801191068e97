/** Works out so many prices. At the end of its input it uses all of its heap. */
public class Cellar {
  static byte[][] stock = new byte[4000][];

  static int price(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum += price(i);
    System.out.println(sum);
    System.in.read();
    for (int i = 0; i < 10 * stock.length; i++) stock[i % stock.length] = new byte[32 << 10];
    System.out.println("stocked");
  }
}
