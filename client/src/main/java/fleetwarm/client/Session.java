package fleetwarm.client;

/** The working parts of a client, which exist once its configuration is known. */
final class Session {
  final CacheClient.Config config;
  final Network network;
  final Publisher publisher;
  final VariantFetcher variants;
  final Follower follower;

  Session(CacheClient.Config config, Desk desk, Resolver resolver) {
    this.config = config;
    network = new Network(config, resolver, desk.meters);
    network.id = desk.formerId;
    publisher = new Publisher(config, network, desk);
    variants = new VariantFetcher(config, network, desk);
    follower = new Follower(config, network, desk);
    if (config.key().mayPublish()) {
      desk.announcer.start(config);
    } else {
      desk.outbox.shut(Publication.State.REFUSED);
    }
  }
}
