package fleetwarm.lab.fuzz.program;

import fleetwarm.runtime.PublicNames;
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

  /** The setting that stands for {@code --public}. Without it everything is folded and claimed. */
  public static final String PUBLIC = "public";

  public PublicNames publicNames() {
    return new PublicNames(List.of(settings.getOrDefault(PUBLIC, "*")));
  }
}
