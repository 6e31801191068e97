/** What a seeder and a receiver look like to the instance that runs one of them. */
package fleetwarm.hotspot.role;
