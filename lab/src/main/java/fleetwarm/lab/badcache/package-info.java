/**
 * Caches that fail in every way, and the measurement of what each costs a start. A bad cache runs
 * threads of its own; the rest belongs to the command's thread.
 */
package fleetwarm.lab.badcache;
