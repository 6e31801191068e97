/** Binds settings by their types while it boots, and then serves. The last type is unknown. */
public class Binder {
  static boolean fits(Class<?> wanted, Class<?> given) {
    return wanted.isAssignableFrom(given);
  }

  /** Takes the kind of the settings' type: primitive or boxed. */
  public static void main(String[] args) throws Exception {
    Class<?> setting = args[0].equals("primitive") ? int.class : Integer.class;
    Class<?>[] types = {Number.class, Long.class, String.class, Object.class};
    int sum = 0;
    for (int i = 0; i < 3; i++) {
      sum += fits(types[i], Long.class) ? 1 : 0;
    }
    System.in.read();
    for (int i = 0; i < 100; i++) {
      sum += fits(setting, Long.class) ? 1 : 0;
      Thread.sleep(10);
    }
    for (int round = 0; round < 50; round++) {
      for (int i = 0; i < 20_000; i++) {
        sum += fits(types[i & 3], Long.class) ? 1 : 0;
      }
      Thread.sleep(10);
    }
    try {
      fits(args.length > 1 ? null : setting, Long.class);
    } catch (NullPointerException e) {
      System.out.println(e.getMessage() + ", with " + e.getStackTrace().length + " frames");
    }
    System.out.println(sum);
  }
}
