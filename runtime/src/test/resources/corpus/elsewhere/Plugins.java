package elsewhere;

/** Classes that the corpus reaches from another package. */
public class Plugins {
  public static class Open {
    @Override
    public String toString() {
      return "open";
    }
  }

  public static class Guarded {
    protected Guarded() {}
  }

  static class Hidden {
    public Hidden() {}
  }

  public static class Closed {
    private Closed() {}
  }

  protected String inherited() {
    return "protected";
  }

  String local() {
    return "package of Plugins";
  }

  public String callLocal() {
    return local();
  }
}
