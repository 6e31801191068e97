package fleetwarm.runtime.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The classes that the runtime itself provides, and the meaning of {@code invokedynamic}. The
 * compile thread calls these methods too, so none may have an effect that a guest can see.
 */
public interface Library {
  /** Returns the class file of a library module, or null if the library has none of that name. */
  byte @Nullable [] classFile(String name);

  /** Tells whether the stock JVM's library has a class, whether or not this one has. */
  boolean stockHas(String name);

  /** Tells whether the stock JVM's class of this name passes on a member to its subclasses. */
  boolean stockHas(GuestModule module, String name, String descriptor);

  /**
   * Tells whether the instances of a library module are objects of the host's class of the same
   * name. Its constructors are then factories: they get null for {@code this} and answer the
   * object.
   */
  boolean isHostValued(String name);

  /** Gives the statics of a library module their values, which spares it an initializer. */
  void prepare(GuestModule module);

  /** Returns the implementation of a routine that a library module declares as native. */
  Native bind(Routine routine);

  /** Returns the name that a call links to. It differs for a method that must know its caller. */
  String linkedName(GuestModule owner, String name, GuestModule caller);

  /** Makes a native routine that a library module offers without declaring it, or returns null. */
  @Nullable Routine bridge(GuestModule module, String name, String descriptor);

  /**
   * Returns the static routine that an {@code invokedynamic} site calls.
   *
   * @param index the site's {@link ConstantPool#operand} in {@code module}
   */
  Routine linkSite(GuestModule module, int index);

  /** Resolves all that a site names, as its first use does, and returns the modules among it. */
  List<GuestModule> resolveSite(GuestModule module, int index);

  /**
   * Returns the module that declares the method which a resolved site refers to, or else its host.
   */
  GuestModule siteTarget(GuestModule module, int index);

  /** Writes the class file named by {@link Modules#siteModuleName}, such as a lambda's class. */
  byte[] siteClassFile(GuestModule module, int index);
}
