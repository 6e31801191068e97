public class Till {
  static int sum;

  static int tally(int count) {
    return count * 3 + 7;
  }

  public static void main(String[] args) {
    for (int i = 0; i < 1_000_000 || args.length > 0; i++) sum += tally(i & 0xFFFF);
  }
}
