/** Adds up a list by recursion. A cell that holds no number counts as 1. */
public class Cells {
  record Cell(Object value, Cell next) {}

  static int total(Cell cell) {
    if (cell == null) return 0;
    int value;
    try {
      value = (Integer) cell.value;
    } catch (ClassCastException noNumber) {
      value = 1;
    }
    return value + total(cell.next);
  }

  static Cell list(int length, boolean withTexts) {
    Cell head = null;
    for (int i = 0; i < length; i++)
      head = new Cell(withTexts && i % 2 == 0 ? "x" : (Object) 2, head);
    return head;
  }

  public static void main(String[] args) throws Exception {
    boolean withTexts = args[0].equals("texts");
    Cell small = list(20, withTexts);
    total(small);
    total(small);
    System.in.read();
    // Long enough for any JVM to have finished compiling.
    for (int round = 0; round < 40; round++) {
      for (int i = 0; i < 500; i++) total(small);
      Thread.sleep(50);
    }
    try {
      System.out.println("total " + total(list(15_000, withTexts)));
    } catch (StackOverflowError e) {
      System.out.println(e);
    }
  }
}
