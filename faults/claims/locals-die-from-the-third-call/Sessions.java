import java.util.Map;
import java.util.WeakHashMap;

/** A local variable is all that holds the key of a weak map while a collection comes. */
public class Sessions {
  static final Map<Object, String> USERS = new WeakHashMap<>();

  static Object open(String user) {
    Object session = new Object();
    USERS.clear();
    USERS.put(session, user);
    return session;
  }

  static int serve(Runnable work) {
    Object session = open("ada");
    work.run();
    return USERS.size();
  }

  public static void main(String[] args) throws Exception {
    Runnable[] works = {() -> {}, () -> {}, () -> {}, () -> {}};
    int calls = Integer.parseInt(args[0]);
    for (int i = 0; i < calls; i++) {
      serve(i % 200_000 == 1000 ? Sessions::collect : works[i % 4]);
    }
    System.in.read();
    System.out.println(
        "sessions while serving: "
            + serve(args[1].equals("collect") ? Sessions::collect : works[0]));
  }

  static void collect() {
    System.gc();
    java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
  }
}
