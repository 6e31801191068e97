/** A ledger whose profiler weaves each loaded class by itself, and skips those that it cannot. */
public class OneByOne {
  public static void main(String[] args) throws Exception {
    Ledger.main(new String[] {"new"});
    for (Class<?> type : Weaver.instrumentation.getAllLoadedClasses()) {
      if (Weaver.instrumentation.isModifiableClass(type)
          && !Weaver.isOfTheJdk(type.getClassLoader())) {
        try {
          Weaver.instrumentation.retransformClasses(type);
        } catch (UnsupportedOperationException | LinkageError | InternalError refused) {
          System.err.println(type + ": " + refused);
        }
      }
    }
  }
}
