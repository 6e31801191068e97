package fleetwarm.hotspot.forge;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.claims.NameClaim;
import fleetwarm.hotspot.claims.Present;
import fleetwarm.hotspot.code.Header;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Patch;
import fleetwarm.hotspot.names.World;
import fleetwarm.protocol.Received;
import fleetwarm.sharing.Grade;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** An entry, taken apart so that one kind of safeguard can be left out of it. */
final class Copy {
  /** The rule that objects which C2 took for different are so. */
  private static final String DISTINCT = "distinct";

  private static final String REGION_SHIFT = "region_shift";

  /** An empty hole would only make G1's barrier more careful, so it gets a seeder's value. */
  private static final byte LARGE_REGION_SHIFT = 28;

  private record Hole(int at, int symbol, int kind) {}

  final String routine;
  final int grade;
  final Image image;
  private final List<Claim<World>> claims = new ArrayList<>();
  private final Map<Long, String> names = new HashMap<>();
  private final List<Hole> holes = new ArrayList<>();

  Copy(Received entry) {
    routine = entry.routine();
    for (int part : entry.parts()) {
      for (int index : entry.catalog().part(part)) {
        claims.add(new JvmClaims().read(entry.catalog().claim(index)));
        if (claims.getLast() instanceof NameClaim about) {
          names.put(about.subject().id(), about.subject().toString());
        }
      }
    }
    ByteReader payload = entry.code();
    grade = Grade.read(payload);
    image = Image.decode(payload);
    ByteBuffer patches = ByteBuffer.wrap(image.patches()).order(LITTLE_ENDIAN);
    while (patches.hasRemaining()) {
      holes.add(new Hole(patches.getInt(), patches.getChar(), patches.getChar()));
    }
  }

  byte[] payload() {
    ByteBuffer patches = ByteBuffer.allocate(Patch.BYTES * holes.size()).order(LITTLE_ENDIAN);
    holes.forEach(hole -> patches.putLong(Patch.of(hole.at, hole.symbol, hole.kind)));
    Image altered =
        new Image(image.sizes(), image.forms(), image.symbols(), patches.array(), image.body());
    return new ByteWriter().u8(grade).raw(altered.encode()).toByteArray();
  }

  List<byte[]> encodedClaims() {
    return claims.stream().distinct().map(Claim::encoded).toList();
  }

  Set<Claim<World>> claims() {
    return Set.copyOf(claims);
  }

  /** Where each patch is, and what it puts there. */
  List<String> patchesInWords() {
    return holes.stream().map(hole -> hole.at + " " + kindOf(hole) + " " + nameAt(hole)).toList();
  }

  Set<String> kindsOfPatch() {
    return new TreeSet<>(holes.stream().map(this::kindOf).toList());
  }

  Set<String> kindsOfFact() {
    Set<String> kinds = new TreeSet<>();
    claims.forEach(claim -> kinds.add(claim.getClass().getSimpleName()));
    dependencies().forEach(dependency -> kinds.add(dependency.kind()));
    if (!objectsWithoutHole().isEmpty()) {
      kinds.add(DISTINCT);
    }
    return kinds;
  }

  /** Drops a kind of claim (by its class), of dependency (by HotSpot's name) or of patch. */
  void drop(String kind) {
    if (!kindsOfFact().contains(kind) && !kindsOfPatch().contains(kind)) {
      throw new IllegalArgumentException(
          routine + " has no " + kind + ", only " + kindsOfFact() + kindsOfPatch());
    }
    dropClaims(kind);
    dropDependencies(kind);
    dropPatches(kind);
    for (int symbol : kind.equals(DISTINCT) ? objectsWithoutHole() : List.<Integer>of()) {
      image.forms()[symbol] = image.forms()[0];
      image.symbols()[symbol] = image.symbols()[0];
    }
  }

  /** HotSpot lists them in the order in which the compilers first met their classes. */
  void sortDependencies() {
    ByteBuffer out = ByteBuffer.wrap(image.body()).position(image.start(Image.SCOPES));
    dependencies().stream().map(Dependency::bytes).sorted(Arrays::compare).forEach(out::put);
  }

  /** The name must stay, or the code could not be linked and nothing would be shown. */
  private void dropClaims(String kind) {
    for (Claim<World> claim : List.copyOf(claims)) {
      if (claim.getClass().getSimpleName().equals(kind)) {
        claims.remove(claim);
        if (claim instanceof NameClaim about && !(claim instanceof Present)) {
          claims.add(new Present(about.subject()));
        }
      }
    }
  }

  private void dropDependencies(String kind) {
    List<Dependency> all = dependencies();
    ByteBuffer out = ByteBuffer.wrap(image.body()).position(image.start(Image.SCOPES));
    all.stream().filter(each -> !each.kind().equals(kind)).forEach(each -> out.put(each.bytes()));
    if (!all.isEmpty()) {
      out.put((byte) 0);
    }
  }

  private void dropPatches(String kind) {
    for (Hole hole : List.copyOf(holes)) {
      if (kindOf(hole).equals(kind)) {
        holes.remove(hole);
        if (kind.equals(REGION_SHIFT)) {
          image.body()[hole.at] = LARGE_REGION_SHIFT;
        }
      }
    }
  }

  private List<Dependency> dependencies() {
    return header().getChar(Header.DEPENDENCIES_SIZE) == 0
        ? List.of()
        : Dependency.readAll(image.body(), image.start(Image.SCOPES));
  }

  private List<Integer> objectsWithoutHole() {
    List<Integer> symbols = new ArrayList<>();
    for (int i = 0; i < image.forms().length; i++) {
      if (image.forms()[i] == Image.OBJECT) {
        symbols.add(i);
      }
    }
    holes.forEach(hole -> symbols.remove((Integer) hole.symbol));
    return symbols;
  }

  private String kindOf(Hole hole) {
    if (hole.at < Header.BYTES) {
      return "code_header";
    }
    if (hole.at >= header().getInt(Header.OBJECTS_OFFSET)) {
      return hole.kind == Patch.OBJECT ? "object_table" : "metadata_table";
    }
    String name = nameAt(hole);
    return switch (hole.kind) {
      case Patch.SELF -> "own_address";
      case Patch.DISTANCE -> "distance";
      case Patch.OBJECT -> "object";
      case Patch.NARROW_OBJECT -> "narrow_object";
      case Patch.INT -> name.endsWith("region shift") ? REGION_SHIFT : "narrow_class";
      default -> kindOfWord(name);
    };
  }

  private static String kindOfWord(String name) {
    if (name.startsWith("the VM's ")) {
      return name.endsWith("card table")
          ? "card_table"
          : name.endsWith("class base") ? "class_base" : "stub_address";
    }
    return name.startsWith("libjvm.so") ? "library_address" : "metadata";
  }

  private String nameAt(Hole hole) {
    return names.getOrDefault(image.symbols()[hole.symbol], "");
  }

  private ByteBuffer header() {
    return ByteBuffer.wrap(image.body()).order(LITTLE_ENDIAN);
  }
}
