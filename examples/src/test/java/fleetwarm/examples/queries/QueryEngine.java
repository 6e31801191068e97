package fleetwarm.examples.queries;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.SimpleCompiler;

/** Compiles a condition on a row's {@code price} and {@code count}. It knows of no cache. */
final class QueryEngine {
  static final String CLASS_NAME = "Generated";

  /** Compiles to two classes. */
  private static final String SOURCE =
      """
      public class Generated implements java.util.function.Predicate {
        static class Row {
          long price, count;
          boolean matches() { return %s; }
        }
        public boolean test(Object columns) {
          Row row = new Row();
          row.price = ((long[]) columns)[0];
          row.count = ((long[]) columns)[1];
          return row.matches();
        }
      }
      """;

  int compiles;

  Map<String, byte[]> compile(String condition) throws CompileException {
    compiles++;
    SimpleCompiler janino = new SimpleCompiler();
    janino.cook(SOURCE.formatted(condition));
    return janino.getBytecodes();
  }

  static long count(List<long[]> rows, Predicate<long[]> condition) {
    return rows.stream().filter(condition).count();
  }
}
