/**
 * Stamp makes its field final, as compilers of other languages and weavers have left such fields.
 */
public class Counter implements java.util.concurrent.Callable<String> {
  private int total;

  @Override
  public String call() {
    try {
      total = 7;
      return "set";
    } catch (IllegalAccessError e) {
      return "IllegalAccessError";
    }
  }
}
