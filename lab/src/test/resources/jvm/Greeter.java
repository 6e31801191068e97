/** Says one word. */
public class Greeter {
  public static class Loader extends ClassLoader {
    public Loader(ClassLoader parent) {
      super(parent);
    }
  }

  public static void main(String[] args) {
    System.out.println(/*or 2222*/ 1111 + " " + args.length);
  }
}
