package fleetwarm.examples.rules;

import fleetwarm.claims.Claim;
import fleetwarm.claims.Verdict;
import fleetwarm.claims.Watch;
import fleetwarm.codec.ByteReader;
import fleetwarm.codec.ByteWriter;
import fleetwarm.codec.MalformedException;

/** The engine's two kinds of claim. */
abstract class SettingClaim extends Claim<Settings> {
  private static final int FEATURE_IS = 1;
  private static final int LIMIT_IS = 2;

  static SettingClaim read(ByteReader in) {
    int kind = in.u8();
    return switch (kind) {
      case FEATURE_IS -> new FeatureIs(in.string(), in.below(2) == 1);
      case LIMIT_IS -> new LimitIs(in.string(), in.signed());
      default -> throw new MalformedException("no kind of claim has the number " + kind);
    };
  }

  abstract Setting<?> subject(Settings world);

  @Override
  public String observed(Settings world) {
    return subject(world).toString();
  }

  /** A feature is on, or off. */
  static final class FeatureIs extends SettingClaim {
    private final String name;
    private final boolean on;

    FeatureIs(String name, boolean on) {
      this.name = name;
      this.on = on;
    }

    @Override
    Setting<Boolean> subject(Settings world) {
      return world.feature(name);
    }

    @Override
    public Verdict check(Settings world, Watch watch) {
      return subject(world).check(on, watch);
    }

    @Override
    protected void write(ByteWriter out) {
      out.u8(FEATURE_IS).string(name).unsigned(on ? 1 : 0);
    }

    @Override
    public String describe() {
      return "the feature " + name + " is " + on;
    }
  }

  /** A limit has a value. */
  static final class LimitIs extends SettingClaim {
    private final String name;
    private final long value;

    LimitIs(String name, long value) {
      this.name = name;
      this.value = value;
    }

    @Override
    Setting<Long> subject(Settings world) {
      return world.limit(name);
    }

    @Override
    public Verdict check(Settings world, Watch watch) {
      return subject(world).check(value, watch);
    }

    @Override
    protected void write(ByteWriter out) {
      out.u8(LIMIT_IS).string(name).signed(value);
    }

    @Override
    public String describe() {
      return "the limit " + name + " is " + value;
    }
  }
}
