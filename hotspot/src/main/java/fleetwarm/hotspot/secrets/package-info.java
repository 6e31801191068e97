/**
 * Tells a seeder what may be published: {@link fleetwarm.hotspot.secrets.Publicity} for the values
 * of statics, and {@link fleetwarm.hotspot.secrets.Provenance} for the names and literals of
 * classes. It reads class files alone, and neither runs nor loads anything of the service's. One
 * thread may use it.
 *
 * <p><b>Statics.</b> Outside the JDK all are private, but for which constant an enum's is and for
 * those that the operator names. The JDK's initializers are analysed. {@code Body} turns a method
 * into a graph of values, in which the branches that control an instruction are among its inputs.
 * {@code Initializer} spreads privacy through the graphs of an initializer and its callees. Private
 * are: the result of a call that is not followed and not in the {@code Library}; a static that is
 * not final; what other code can write, once it can reach the object; whether a caught exception
 * was thrown; what a redefined class computes; the statics of a class that may have been
 * overwritten; and all that depends on these, by value or by control.
 *
 * <p><b>Classes.</b> One that equals a file which the fingerprint covered may travel. So may the
 * JDK's proxies of such interfaces, and its classes for method handles. In any other, {@code
 * Wording} must find each name in the files that the class derives from. One of its methods travels
 * if it is as its file has it, or if the JDK made it for a lambda or a switch of known literals.
 *
 * <p><b>Not covered:</b>
 *
 * <ul>
 *   <li>A final of one of the JDK's objects that the service overwrites, and a static of the JDK's
 *       that it finds without asking the VM.
 *   <li>That an initializer did not fail, and the zero that one reads from another that has begun
 *       but not ended.
 *   <li>Options that only tune the JDK: {@code -ea}, the size of the boxes' caches, the layout of
 *       objects, and the properties of {@code java.lang.invoke}.
 *   <li>The outline of a generated class: which of the build's names it uses, and up to three
 *       digits after a word in a name. A hidden class that is named as a lambda's is taken for one.
 * </ul>
 */
package fleetwarm.hotspot.secrets;
