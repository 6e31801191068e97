import java.lang.invoke.MethodHandles;
import java.nio.file.Files;
import java.nio.file.Path;

/** Calls a bean through a subclass that it defines at run time, as Spring does. */
public class Beans {
  static int checkOut(Orders orders, int amount) {
    return orders.place(amount) + 1;
  }

  public static void main(String[] args) throws Exception {
    byte[] file =
        Files.readAllBytes(Path.of(System.getenv("PROXY"), "Orders$$SpringCGLIB$$0.class"));
    Class<?> proxy = MethodHandles.lookup().defineClass(file);
    Orders orders = (Orders) proxy.getDeclaredConstructor().newInstance();
    long sum = checkOut(orders, 1) + checkOut(orders, 2) + checkOut(orders, 3);
    System.in.read();
    for (int i = 0; i < Integer.parseInt(args[0]); i++) {
      sum += checkOut(orders, i);
    }
    System.out.println(sum);
  }
}

class Orders {
  int place(int amount) {
    return amount * 119;
  }
}
