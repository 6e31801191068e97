/**
 * Tells a seeder what may be published: {@link fleetwarm.hotspot.secrets.Publicity} and {@link
 * fleetwarm.hotspot.secrets.CleanValues} for values, and {@link
 * fleetwarm.hotspot.secrets.Provenance} for the names and literals of classes. It neither runs nor
 * loads anything of the service's. One thread may use it.
 *
 * <p><b>Classes.</b> One that equals a file which the fingerprint covered may travel. So may the
 * JDK's proxies of such interfaces, and its classes for method handles. In any other, {@code
 * Wording} must find each name in the files that the class derives from. One of its methods travels
 * if it is as its file has it, if the JDK made it for a lambda or a switch of known literals, or if
 * {@code WovenMethod} finds only an agent's advice around it.
 *
 * <p><b>Not covered</b> is the outline of a generated class: which of the build's names it uses,
 * and up to three digits after a word in a name. A hidden class that is named as a lambda's is
 * taken for one. Nor is a woven method's {@code Wiring}, or which advice it has.
 */
package fleetwarm.hotspot.secrets;
