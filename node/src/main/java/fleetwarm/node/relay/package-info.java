/**
 * A relay, which downloads each sealed segment once for all instances of a host or a zone. It has
 * no key and no disk. Each connection belongs to its event loop, and any thread may use the rest.
 */
package fleetwarm.node.relay;
