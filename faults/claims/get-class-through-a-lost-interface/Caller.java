public class Caller {
  static Wide held = new Box();

  static String kind(Wide wide) {
    return wide.getClass().getName();
  }

  static String handle() {
    try {
      return "kind " + kind(held);
    } catch (IncompatibleClassChangeError e) {
      return "IncompatibleClassChangeError";
    }
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      handle();
    }
    System.in.read();
    System.out.println(handle());
  }
}

interface Wide {}

class Box implements Wide {}
