public class Price implements java.util.function.IntUnaryOperator {
  @Override
  public int applyAsInt(int orders) {
    int sum = 0;
    for (int i = 0; i < orders; i++) {
      sum += gross(i);
    }
    return sum;
  }

  static int gross(int amount) {
    return amount * 119 / 100 + amount % 7;
  }
}
