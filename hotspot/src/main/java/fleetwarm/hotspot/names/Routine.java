package fleetwarm.hotspot.names;

import fleetwarm.hotspot.vm.Accessors;
import fleetwarm.hotspot.vm.VmClass;
import fleetwarm.hotspot.vm.VmMethod;
import org.jspecify.annotations.Nullable;

/**
 * A method that can have entries, and the text that the cache files them under: {@code
 * shop.Cart.add(I)V in app}, or for a lambda's {@code shop.Cart.add(I)V @12 run()V in app}. That of
 * a reflected member's form has one of {@link Accessors#WAYS} in place of the number.
 *
 * @param loader the label of the loader that defines the class
 * @param member the method's name and descriptor; for a lambda, those of the method with its site
 * @param site where in the member a lambda is made, the way to its form, or ""
 * @param madeMember the name and descriptor of that lambda's or form's own method, or ""
 */
public record Routine(
    String loader, String className, String member, String site, String madeMember) {
  /** For a method of a class that has a name. */
  public static Routine of(VmMethod method) {
    VmClass holder = method.holder;
    String member = method.name() + method.descriptor();
    return new Routine(holder.loader().label, holder.mirror().getName(), member, "", "");
  }

  /** Null if the text is not that of a routine. */
  public static @Nullable Routine parse(String text) {
    int space = text.indexOf(' ');
    int in = text.indexOf(" in ", space);
    int dot = in < 0 ? -1 : text.lastIndexOf('.', space);
    int parameters = text.indexOf('(', dot);
    if (dot < 0 || parameters < 0 || parameters > space) {
      return null;
    }
    String loader = text.substring(in + " in ".length());
    Routine method =
        new Routine(loader, text.substring(0, dot), text.substring(dot + 1, space), "", "");
    if (space == in) {
      return method;
    }
    String[] words = text.substring(space + 1, in).split(" ", -1);
    return words.length == 2
            && words[0].startsWith("@")
            && isSite(words[0].substring(1))
            && words[1].contains("(")
        ? method.at(words[0].substring(1), words[1])
        : null;
  }

  private static boolean isSite(String text) {
    if (Accessors.WAYS.contains(text)) {
      return true;
    }
    try {
      return !text.startsWith("-") && Integer.parseInt(text) >= 0;
    } catch (NumberFormatException e) {
      return false;
    }
  }

  /** A method of the class that is made at a site of this one's. */
  public Routine at(String itsSite, String itsMember) {
    return new Routine(loader, className, member, itsSite, itsMember);
  }

  /** The class that must be loaded before the routine can be. */
  public ClassName anchor() {
    return new ClassName(loader, className);
  }

  public boolean isOfLambda() {
    return !site.isEmpty() && !isOfForm();
  }

  public boolean isOfForm() {
    return site.indexOf('.') >= 0;
  }

  /** Its method in its {@link #anchor}; for a lambda, the one with its site. Null if it may go. */
  public @Nullable VmMethod memberIn(VmClass anchor) {
    int parameters = member.indexOf('(');
    return anchor.mayReplaceMethods()
        ? null
        : anchor.method(member.substring(0, parameters), member.substring(parameters));
  }

  public Name name() {
    if (isOfForm()) {
      return methodOf(new FormOf(anchor(), member, site), madeMember);
    }
    Name method = methodOf(anchor(), member);
    return isOfLambda()
        ? methodOf(new LambdaAt(method, Integer.parseInt(site)), madeMember)
        : method;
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
        + (site.isEmpty() ? "" : " @" + site + " " + madeMember)
        + " in "
        + loader;
  }
}
