package fleetwarm.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetKeyTest {
  @TempDir Path folder;

  @Test
  void readOrCreate_missingFolders_createsOneOwnerOnlyFile() throws IOException {
    Path file = folder.resolve("my config/fleetwarm/fleet.key");
    FleetKey created = FleetKey.readOrCreate(file);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(file.getParent().toFile().list()).containsExactly("fleet.key");
    assertThat(FleetKey.readOrCreate(file).secrets().get(0).bytes())
        .isEqualTo(created.secrets().get(0).bytes());
  }

  @Test
  void create_fileExists_leavesItAlone() throws IOException {
    Path file = Files.writeString(folder.resolve("key"), "precious");

    assertThatThrownBy(() -> FleetKey.generate().create(file))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(file).hasContent("precious");
  }

  @Test
  void read_commentsCrlfAndNoLastNewline_givesBothKeys() throws IOException {
    String text = "# new\r\n" + "AB".repeat(32) + " \r\n\r\n" + "01".repeat(32);
    FleetKey key = FleetKey.read(Files.writeString(folder.resolve("key"), text));

    assertThat(key.secrets().stream().map(secret -> (int) secret.bytes()[0]))
        .containsExactly(-85, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 9, 1_000})
  void read_somethingElse_namesTheFileAndNotItsContent(int repeats) throws IOException {
    Path file = Files.writeString(folder.resolve("key"), "password".repeat(repeats));

    assertThatThrownBy(() -> FleetKey.read(file))
        .hasMessageContaining(file + " is no key file")
        .hasMessageNotContaining("password");
  }
}
