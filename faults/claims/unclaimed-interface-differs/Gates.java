/** The plugin. Only descriptors name {@code Gate} here, and its versions differ in what that is. */
public class Gates {
  static boolean isTask(Gate gate) {
    return (Object) gate instanceof Runnable;
  }

  static boolean areTasks(Gate[] gates) {
    return (Object) gates instanceof Runnable[];
  }

  static boolean firstIsTask(Gate[] gates) {
    return (Object) gates[0] instanceof Runnable;
  }

  static boolean eitherIsTask(boolean first, Gate gate, Runnable task) {
    return (first ? (Object) gate : task) instanceof Runnable;
  }

  public static void run(int calls) throws Exception {
    Gate[][] rows = Doors.rows();
    Runnable task = new Thread();
    for (int i = 0; i < calls; i++) {
      Gate[] row = rows[i % rows.length];
      isTask(row[0]);
      areTasks(row);
      firstIsTask(row);
      eitherIsTask(i % 5 != 0, row[0], task);
    }
    System.in.read();
    Gate[] row = rows[0];
    System.out.println("a parameter: " + isTask(row[0]));
    System.out.println("an array: " + areTasks(row));
    System.out.println("an element: " + firstIsTask(row));
    System.out.println("one of two: " + eitherIsTask(true, row[0], task));
  }
}
