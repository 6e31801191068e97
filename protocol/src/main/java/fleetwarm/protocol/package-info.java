/**
 * What instances and nodes say to each other: entries, the segments that packs and feeds are made
 * of, requests and answers, and their sealing with the fleet key. Code and claims are opaque bytes
 * here. Values are immutable and may cross threads; each class with state names its own rule.
 */
package fleetwarm.protocol;
