package fleetwarm.lab.fuzz.program;

import java.util.List;
import java.util.Map;

/**
 * Everything that one process meets.
 *
 * @param edition which edition of the plugins is on its plugin path; see {@link Program}
 */
public record History(Map<String, String> settings, String edition, List<String> requests) {
  /** The setting whose value must never appear in an entry. */
  public static final String SECRET = "secret";
}
