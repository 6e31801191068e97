/**
 * Carries a service's profiles from one release's seeder to the next. A {@link
 * fleetwarm.hotspot.heritage.ProfileWriter} writes them down, and the next build's {@link
 * fleetwarm.hotspot.heritage.Heir} adds them to its own and has C2 start at once. No code travels,
 * and C2 guards all that it takes from a profile. It runs on the seeder's reader thread. See
 * journal/inheriting-profiles.md.
 */
package fleetwarm.hotspot.heritage;
