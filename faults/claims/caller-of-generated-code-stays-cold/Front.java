import java.lang.reflect.Proxy;

/** Hands a new object to a proxy, which is the only class that the call ever meets. */
public class Front {
  public interface Store {
    int weigh(int[] parcel);
  }

  static int handle(Store store, int weight) {
    int[] spare = {weight, 1};
    return store.weigh(new int[] {weight}) + spare[1];
  }

  public static void main(String[] args) throws Exception {
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Front.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (proxy, method, given) -> ((int[]) given[0])[0] % 7);
    long sum = 0;
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      sum += handle(store, i);
    }
    System.in.read();
    System.out.println(sum + handle(store, 12));
  }
}
