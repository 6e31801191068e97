/** Works out so many prices, and waits until its input ends. */
public class Till {
  static int price(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) throws Exception {
    long sum = 0;
    for (int i = Integer.parseInt(args[0]); i > 0; i--) sum += price(i);
    System.out.println(sum);
    System.in.read();
  }
}
