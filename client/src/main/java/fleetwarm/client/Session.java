package fleetwarm.client;

/** The working parts of a client, which exist once its configuration is known. */
final class Session {
  final CacheClient.Config config;
  final Network network;
  final Publisher publisher;
  final VariantFetcher variants;
  final Follower follower;

  Session(CacheClient.Config config, SharedState shared, Resolver resolver) {
    this.config = config;
    network = new Network(config, resolver, shared.meters);
    network.id = shared.formerId;
    publisher = new Publisher(config, network, shared);
    variants = new VariantFetcher(config, network, shared);
    follower = new Follower(config, network, shared);
    shared.warmth.name(config.name());
    if (config.key().mayPublish()) {
      shared.announcer.start(config);
    } else {
      shared.outbox.shut(Publication.State.REFUSED);
    }
  }
}
