package fleetwarm.hotspot.fingerprint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ProvisoTest extends Builds {
  @Test
  void holdsWhereTheSameCodeLiesBesideTheRoots_orIsDeclared() throws IOException {
    jar("one/plugins/fees.jar", "Fee.class", "1");
    jar("copy/plugins/fees.jar", "Fee.class", "1", "page.html", "hello");
    jar("other/plugins/fees.jar", "Fee.class", "2");
    jar("renamed/plugins/fees-2.jar", "Fee.class", "2");

    byte[] proviso = requireNonNull(provisoFor("one/plugins/fees.jar")).encode();

    assertThat(release("copy").objectionTo(proviso)).isNull();
    assertThat(release("other").objectionTo(proviso)).contains("/other/plugins/fees.jar");
    assertThat(release("renamed").objectionTo(proviso)).contains("/renamed/plugins/fees.jar");
    Fingerprint declared =
        launched("-Djava.class.path=DIR/other/app.jar", "--plugin-path=DIR/other/plugins");
    assertThat(declared.objectionTo(proviso)).isNull();
  }

  @Test
  void filesMadeAtRunTime_getNone() throws Exception {
    startNow();
    write("work/Page.class", "1");

    assertThat(provisoFor("work")).isNull();
  }

  private Fingerprint release(String name) {
    return launched("-Djava.class.path=DIR/" + name + "/app.jar");
  }

  private @Nullable Proviso provisoFor(String stray) {
    Location location = new Location(folder.resolve(stray).toFile(), "");
    return new Strays(release("one").coverage()).provisoFor(location);
  }
}
