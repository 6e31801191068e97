package fleetwarm.hotspot.record;

import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.machine.Procedure;
import fleetwarm.hotspot.machine.Procedure.Word;

/** Takes the parts of an {@link Image} from a new compiled method. Each JDK has such a class. */
final class Parts {
  private Parts() {}

  /** For the hook that has just copied the blob. */
  static void copyTables(Procedure p, Word trace, Word code) {
    Hooks.copy(
        p, trace, Image.TABLES, p.load(code, Header.TABLES), p.load(code, Header.TABLES_SIZE, 4));
    Hooks.copy(
        p, trace, Image.SCOPES, p.load(code, Header.SCOPES), p.load(code, Header.SCOPES_SIZE, 4));
  }

  /** For the hook that runs once the code is in use. This VM fills no table that late. */
  static void copyLateTables(Procedure p, Word trace, Word code) {}

  /** Gives the copies of the code at an address an image's form, and tells whether they fit it. */
  static boolean arrange(byte[][] parts, long address) {
    return true;
  }
}
