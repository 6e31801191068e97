package marketstall;

/** One shop's pricing. Each hook is of its own interface, with one implementation at first. */
interface Shop {
  long price(long total, int items, Object[] hooks);
}
