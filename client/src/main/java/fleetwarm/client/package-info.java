/** Fetches, follows and publishes entries, within deadlines. */
package fleetwarm.client;
