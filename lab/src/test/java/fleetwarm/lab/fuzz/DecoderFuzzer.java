package fleetwarm.lab.fuzz;

import fleetwarm.app.tiering.Payload;
import fleetwarm.claims.Claim;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;
import fleetwarm.lab.fuzz.generator.Generator;
import fleetwarm.lab.fuzz.process.Published;
import fleetwarm.lab.fuzz.process.Stress;
import fleetwarm.lab.fuzz.program.Program;
import fleetwarm.lab.fuzz.program.Scenario;
import fleetwarm.runtime.Guest;
import fleetwarm.runtime.Host;
import fleetwarm.runtime.claims.ClaimKinds;
import fleetwarm.runtime.code.Code;
import fleetwarm.runtime.model.LinkException;
import fleetwarm.runtime.model.LinkedCode;
import fleetwarm.runtime.model.Modules;
import fleetwarm.runtime.model.Routine;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.zip.CRC32;

/**
 * Mutates real code and claims, and takes them as far as the gate would: decoding, linking and
 * checking. The checksum is put right, so that the mutations reach the decoder. It runs in a JVM of
 * its own with little memory, and any other exception than a refusal ends it.
 */
final class DecoderFuzzer {
  private static final int MUTANTS = 100_000;
  private static final byte[] AWKWARD = {0, 1, 127, -128, -1, '[', '/', ';', '$', '('};

  private DecoderFuzzer() {}

  public static void main(String[] arguments) {
    Scenario scenario = Generator.scenario(1);
    Program program = new Program(scenario.source());
    List<Published> entries =
        Reference.of(program, scenario.publisher())
            .check(Stress.calm(Stress.Compiles.AT_ONCE), List.of())
            .published();
    List<byte[]> claims =
        entries.stream().flatMap(entry -> entry.parts().stream()).flatMap(List::stream).toList();
    Host host = new Host(Map.of(), Map.of(), System.out, System.err);
    Modules modules = new Guest(program.classes("one"), host).machine().modules;
    Routine any = modules.require("a/World").initializer();
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < MUTANTS; i++) {
      try {
        if (i % 2 == 0) {
          Code code = mutatedCode(entries.get(random.nextInt(entries.size())).payload(), random);
          new LinkedCode(any, code);
        } else {
          byte[] bytes = mutate(claims.get(random.nextInt(claims.size())), random);
          Claim<Modules> claim = new ClaimKinds().read(new ByteReader(bytes));
          claim.check(modules, fact -> {});
          claim.describe();
          claim.observed(modules);
        }
      } catch (MalformedException | LinkException e) {
        refused++;
      }
    }
    System.out.println(refused + " refused, " + (MUTANTS - refused) + " accepted");
  }

  private static Code mutatedCode(byte[] payload, SplittableRandom random) {
    ByteReader in = new ByteReader(payload);
    int revision = in.u8();
    in.unsigned();
    byte[] body = mutate(in.raw(in.remaining()), random);
    CRC32 checksum = new CRC32();
    checksum.update(body);
    return Payload.read(
            new ByteReader(
                new ByteWriter()
                    .u8(revision)
                    .unsigned(checksum.getValue())
                    .raw(body)
                    .toByteArray()))
        .code();
  }

  private static byte[] mutate(byte[] original, SplittableRandom random) {
    byte[] bytes = original.clone();
    int at = random.nextInt(bytes.length);
    switch (random.nextInt(5)) {
      case 0 -> bytes[at] = (byte) random.nextInt();
      case 1 -> bytes[at] = AWKWARD[random.nextInt(AWKWARD.length)];
      case 2 -> bytes[at] += (byte) (random.nextBoolean() ? 1 : -1);
      case 3 -> bytes = Arrays.copyOf(bytes, at + 1);
      default -> {
        // A huge number in place of a count or an index.
        ByteWriter out =
            new ByteWriter().raw(bytes, 0, at).unsigned(random.nextLong() >>> random.nextInt(48));
        bytes = out.raw(bytes, at + 1, bytes.length - at - 1).toByteArray();
      }
    }
    return random.nextInt(3) == 0 ? mutate(bytes, random) : bytes;
  }
}
