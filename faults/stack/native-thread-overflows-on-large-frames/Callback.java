/** Signs a long chain on a thread that native code has started, after main has returned. */
public class Callback {
  static native void onNativeThread();

  static void back() {
    try {
      System.out.println("signed " + Worker.walk(Worker.chainOf(7700)));
    } catch (StackOverflowError e) {
      System.out.println("the stack overflowed");
    }
  }

  static boolean hasMainAttachedAgain() {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals("DestroyJavaVM"));
  }

  static void serve(int calls) {
    try {
      while (!hasMainAttachedAgain()) Thread.sleep(10);
      Worker.Link few = Worker.chainOf(10);
      for (int i = 0; i < calls; i++) Worker.walk(few);
      System.in.read();
      onNativeThread();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  public static void main(String[] args) {
    System.load(args[0]);
    new Thread(() -> serve(Integer.parseInt(args[1]))).start();
  }
}
