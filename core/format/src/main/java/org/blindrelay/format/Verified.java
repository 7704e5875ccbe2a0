package org.blindrelay.format;

/**
 * An item that its author signed, which is the only kind that may be admitted to a store. Nothing
 * but a {@link Verifier} makes one.
 */
public final class Verified {
  private final Item item;

  Verified(Item item) {
    this.item = item;
  }

  public Item item() {
    return item;
  }
}
