/**
 * Profiles the receivers of virtual calls by calling context, and has C2 test for them. HotSpot
 * keeps one profile for a method, so a helper such as {@code HashMap.hash} looks megamorphic to
 * each of its callers. See journal/receivers-by-context.md.
 *
 * <p>Only a seeder loads this. The service's threads take the samples, C2's threads read them, and
 * the collector's threads take dead classes out. None of them ever waits for another.
 */
package fleetwarm.hotspot.contexts;
