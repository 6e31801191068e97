/**
 * Tells a seeder what may be published: {@link fleetwarm.hotspot.secrets.Publicity} for the values
 * of statics, and {@link fleetwarm.hotspot.secrets.Provenance} for the names and literals of
 * classes. It reads class files alone, and neither runs nor loads anything of the service's. One
 * thread may use it.
 */
package fleetwarm.hotspot.secrets;
