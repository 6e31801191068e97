package fleetwarm.lab.validation;

import fleetwarm.claims.Claim;
import fleetwarm.claims.ClaimDecoder;
import fleetwarm.claims.Fact;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Modules of static fields. As in a real runtime, a claim finds its field by two names. */
final class World implements ClaimDecoder<World> {
  static final int FIELDS_PER_MODULE = 20;

  private static final class Module {
    final Map<String, Field> fields = new HashMap<>();
    final Fact initialization = new Fact();
    boolean initialized;
  }

  private static final class Field {
    final Fact write = new Fact();
    long value;
  }

  private final Map<String, Module> modules = new HashMap<>();
  private final Module[] modulesByNumber;

  /** Field number i has the value i. No module is initialized. */
  World(int fields) {
    modulesByNumber = new Module[fields / FIELDS_PER_MODULE];
    for (int number = 0; number < modulesByNumber.length; number++) {
      Module module = new Module();
      for (int i = number * FIELDS_PER_MODULE; i < (number + 1) * FIELDS_PER_MODULE; i++) {
        Field field = new Field();
        field.value = i;
        module.fields.put(fieldName(i), field);
      }
      modules.put(moduleName(number * FIELDS_PER_MODULE), module);
      modulesByNumber[number] = module;
    }
  }

  /** The claim that a field has its first value. */
  static Claim<World> claim(int field) {
    return new HasValue(moduleName(field), fieldName(field), field);
  }

  void initialize(int moduleNumber) {
    modulesByNumber[moduleNumber].initialized = true;
    modulesByNumber[moduleNumber].initialization.changed();
  }

  void overwrite(int number) {
    Module module = modulesByNumber[number / FIELDS_PER_MODULE];
    Field field = Objects.requireNonNull(module.fields.get(fieldName(number)));
    field.value = -1;
    field.write.changed();
  }

  @Override
  public Claim<World> read(ByteReader in) {
    in.u8();
    return new HasValue(in.string(), in.string(), in.signed());
  }

  private static String moduleName(int field) {
    return "lanternpay/rules/Module" + field / FIELDS_PER_MODULE;
  }

  private static String fieldName(int field) {
    return "LIMIT_" + field % FIELDS_PER_MODULE;
  }

  private static final class HasValue extends Claim<World> {
    private final String moduleName;
    private final String fieldName;
    private final long value;

    HasValue(String moduleName, String fieldName, long value) {
      this.moduleName = moduleName;
      this.fieldName = fieldName;
      this.value = value;
    }

    @Override
    public Verdict check(World world, Watch watch) {
      Module module = Objects.requireNonNull(world.modules.get(moduleName));
      if (!module.initialized) {
        watch.on(module.initialization);
        return Verdict.NOT_YET;
      }
      Field field = Objects.requireNonNull(module.fields.get(fieldName));
      watch.on(field.write);
      return field.value == value ? Verdict.HOLDS : Verdict.BROKEN;
    }

    @Override
    protected void write(ByteWriter out) {
      out.u8(1).string(moduleName).string(fieldName).signed(value);
    }

    @Override
    public String describe() {
      return moduleName + "." + fieldName + " is " + value;
    }

    @Override
    public String observed(World world) {
      return "the claim's verdict is " + check(world, fact -> {});
    }
  }
}
