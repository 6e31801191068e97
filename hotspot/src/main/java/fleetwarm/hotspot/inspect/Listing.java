package fleetwarm.hotspot.inspect;

import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.hotspot.claims.JvmClaims;
import fleetwarm.hotspot.claims.NameClaim;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.heat.HeatMap;
import fleetwarm.hotspot.names.World;
import fleetwarm.sharing.Grade;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/** Given an entry's payload and claims, says what its code refers to and what it claims. */
public final class Listing implements BiFunction<byte[], List<byte[]>, String> {
  public Listing() {}

  @Override
  public String apply(byte[] payload, List<byte[]> claims) {
    Map<Long, String> names = new HashMap<>();
    List<String> ofProgram = new ArrayList<>();
    List<String> ofMachine = new ArrayList<>();
    JvmClaims kinds = new JvmClaims();
    for (byte[] encoded : claims) {
      Claim<World> claim = kinds.read(new ByteReader(encoded));
      if (claim instanceof NameClaim about) {
        names.put(about.subject().id(), about.subject().toString());
      }
      (claim instanceof NameClaim ? ofProgram : ofMachine).add(claim.describe());
    }
    ByteReader in = new ByteReader(payload);
    int grade = Grade.read(in);
    if (payload.length > 1 && HeatMap.startsWith(payload[1])) {
      int methods = HeatMap.decode(in).size();
      return methods == 0
          ? "no code: it tells instances how far its seeder has got\n"
          : "heat map, grade %d: its seeder was seen to run %d shared methods\n"
              .formatted(grade, methods);
    }
    Image image = Image.decode(in);
    LongFunction<String> nameOf = id -> names.getOrDefault(id, "something that no claim names");
    List<String> symbols = Arrays.stream(image.symbols()).mapToObj(nameOf).distinct().toList();
    return "code, grade %d: %d bytes for x86-64\n".formatted(grade, image.sizes()[Image.BLOB])
        + section("it refers to", symbols)
        + section("claims about the program", ofProgram)
        + section("claims about the machine", ofMachine)
        + section("assumptions, which HotSpot watches", Assumptions.of(image, nameOf));
  }

  private static String section(String title, List<String> lines) {
    StringBuilder text = new StringBuilder("\n" + title + " (" + lines.size() + "):\n");
    lines.stream().sorted().forEach(line -> text.append("  " + line + "\n"));
    return text.toString();
  }
}
