/** Prints what reflection and the lookup of an enum's constant throw. */
public class Mirror {
  enum Odd$Name {}

  static class Outer {
    enum Inner {}
  }

  interface Step {
    Object run() throws Exception;
  }

  static void show(Step step) {
    try {
      System.out.println(step.run().getClass().getName());
    } catch (Exception e) {
      System.out.println(e);
    }
  }

  public static void main(String[] args) {
    enum Local {}
    show(() -> Local.valueOf("Y"));
    show(() -> Odd$Name.valueOf("Y"));
    show(() -> Outer.Inner.valueOf("Y"));
    show(() -> Mirror.class.getDeclaredConstructor().newInstance(1, 2));
    for (String name : args) {
      show(() -> Class.forName(name).getDeclaredConstructor().newInstance());
    }
  }
}
