package org.blindrelay.format;

import java.util.List;

/**
 * What stands in a log for an attachment's or a snapshot's header that was erased. It has that
 * item's id, no parts and no signature: it is admissible only if the erasure that it names lists
 * it.
 */
public record Tombstone(Hash space, Hash id, Hash erasure) implements Item {
  static final byte TAG = 11;

  static Tombstone decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    in.skip(1);
    Tombstone tombstone = new Tombstone(space, in.hash(), in.hash());
    in.finish();
    return tombstone;
  }

  @Override
  public byte[] encoded() {
    return new Encoder().u8(TAG).id(id).id(erasure).toBytes();
  }

  @Override
  public List<Hash> erasures() {
    return List.of(erasure);
  }

  @Override
  public boolean isContent() {
    return true;
  }

  @Override
  public List<Hash> needs() {
    return List.of();
  }

  @Override
  public List<Hash> parts() {
    return List.of();
  }

  @Override
  public List<Topic> topics() {
    return List.of();
  }
}
