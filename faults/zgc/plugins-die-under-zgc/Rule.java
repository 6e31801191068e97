import java.util.function.IntUnaryOperator;

/** A plugin whose code has a literal, a class and a lambda of its own loader. */
public class Rule implements IntUnaryOperator {
  record Line(String text, int amount) {}

  static Line last;

  @Override
  public int applyAsInt(int amount) {
    last = new Line("a rule's literal", amount);
    IntUnaryOperator tax = net -> net * 3;
    return tax.applyAsInt(last.amount()) + last.text().length();
  }
}
