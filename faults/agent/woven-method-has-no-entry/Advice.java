package tracer;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** Stands for Byte Buddy's class, of which each agent has a copy in some package. */
public class Advice {
  @Retention(RetentionPolicy.RUNTIME)
  public @interface OnMethodEnter {}
}
