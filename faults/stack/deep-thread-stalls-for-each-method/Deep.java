import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.Statement;

/** Queries H2 at the bottom of a recursion, once before its input ends and once after. */
public class Deep {
  static Statement sql;

  static long sleeps() throws Exception {
    String status = Files.readString(Path.of("/proc/thread-self/status"));
    return Long.parseLong(status.split("\nvoluntary_ctxt_switches:\\s+")[1].split("\n")[0]);
  }

  static void query(int times) throws Exception {
    long sleeps = sleeps();
    long start = System.nanoTime();
    for (int i = 0; i < times; i++) {
      int id = i % 500;
      sql.execute("merge into t values(" + id + ", 'n" + id % 17 + "', " + i + ")");
      String range = id + " and " + (id + 20);
      sql.execute("select n, sum(v) from t where id between " + range + " group by n order by 2");
    }
    long ms = (System.nanoTime() - start) / 1_000_000;
    System.out.println(sleeps() - sleeps + " sleeps in " + ms + " ms");
  }

  static void descend(int levels, int times) throws Exception {
    if (levels > 0) {
      descend(levels - 1, times);
      return;
    }
    query(100);
    System.in.read();
    query(times);
  }

  public static void main(String[] args) throws Exception {
    sql = DriverManager.getConnection("jdbc:h2:mem:").createStatement();
    sql.execute("create table t(id int primary key, n varchar, v bigint)");
    descend(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
  }
}
