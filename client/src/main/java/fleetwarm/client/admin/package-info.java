/**
 * What operators' commands ask of the cache and change in it. {@link
 * fleetwarm.client.admin.CacheAdmin} is the way in. Its calls block, and it belongs to one thread
 * at a time. No instance loads this package.
 */
package fleetwarm.client.admin;
