package fleetwarm.hotspot.names;

import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import org.jspecify.annotations.Nullable;

/**
 * A method that can have entries, and the text that the cache files them under: {@code
 * shop.Cart.add(I)V in app}, or for a lambda's {@code shop.Cart.add(I)V @12 run()V in app}.
 *
 * @param loader the label of the loader that defines the class
 * @param member the method's name and descriptor; for a lambda, those of the method with its site
 * @param bci the lambda's site, or -1
 * @param lambdaMember the name and descriptor of the lambda's own method, or ""
 */
public record Routine(
    String loader, String className, String member, int bci, String lambdaMember) {
  /** For a method of a class that has a name. */
  public static Routine of(VmMethod method) {
    VmClass holder = method.holder;
    String member = method.name() + method.descriptor();
    return new Routine(holder.loader().label, holder.mirror().getName(), member, -1, "");
  }

  /** Null if the text is not that of a routine. */
  public static @Nullable Routine parse(String text) {
    int in = text.indexOf(" in ");
    String[] words = text.substring(0, Math.max(in, 0)).split(" ", -1);
    int dot = words[0].lastIndexOf('.');
    if (dot < 0 || words[0].indexOf('(', dot) < 0) {
      return null;
    }
    String loader = text.substring(in + " in ".length());
    Routine method =
        new Routine(loader, words[0].substring(0, dot), words[0].substring(dot + 1), -1, "");
    if (words.length == 1) {
      return method;
    }
    try {
      return words.length == 3
              && words[1].startsWith("@")
              && !words[1].startsWith("@-")
              && words[2].contains("(")
          ? method.lambda(Integer.parseInt(words[1].substring(1)), words[2])
          : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  public Routine lambda(int site, String itsMember) {
    return new Routine(loader, className, member, site, itsMember);
  }

  /** The class that must be loaded before the routine can be. */
  public ClassName anchor() {
    return new ClassName(loader, className);
  }

  public boolean isOfLambda() {
    return bci >= 0;
  }

  /** Its method in its {@link #anchor}; for a lambda, the one with its site. Null if it may go. */
  public @Nullable VmMethod memberIn(VmClass anchor) {
    int parameters = member.indexOf('(');
    return anchor.mayReplaceMethods()
        ? null
        : anchor.method(member.substring(0, parameters), member.substring(parameters));
  }

  public Name name() {
    Name method = methodOf(anchor(), member);
    return bci < 0 ? method : methodOf(new LambdaAt(method, bci), lambdaMember);
  }

  private static Name methodOf(Name holder, String member) {
    int parameters = member.indexOf('(');
    return new MethodName(holder, member.substring(0, parameters), member.substring(parameters));
  }

  @Override
  public String toString() {
    return className
        + "."
        + member
        + (bci < 0 ? "" : " @" + bci + " " + lambdaMember)
        + " in "
        + loader;
  }
}
