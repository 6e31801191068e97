public class Shop {
  public static String handle(String request) throws Exception {
    return Class.forName(request).getName();
  }
}
