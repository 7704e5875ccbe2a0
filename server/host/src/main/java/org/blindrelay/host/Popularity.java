package org.blindrelay.host;

/**
 * When a replica takes something to have very many readers. See journal/notice-board.md.
 *
 * @param sends how often it sends a part to devices before it has gateways keep it
 * @param watchers how many links may watch a space before it paces their pushes
 */
public record Popularity(int sends, int watchers) {
  /** Both are well above a crew's, whose photos would only churn the gateways' heaps. */
  public static final Popularity DEFAULT = new Popularity(32, 512);
}
