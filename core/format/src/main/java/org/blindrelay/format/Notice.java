package org.blindrelay.format;

import java.util.List;

/**
 * An entry in a device's inbox: look for this grant in that space. It is unsigned, so that whoever
 * uploads a grant can make its notices, and it proves nothing: the device checks the grant itself.
 */
public record Notice(PublicKey recipient, Hash grantedSpace, Hash grant) implements Item {
  static final byte TAG = 4;

  /** A device's inbox is stored, replicated and read like a space with this id. */
  public static Hash inboxOf(PublicKey device) {
    Hash inbox = device.inbox;
    if (inbox == null) {
      inbox = Domain.INBOX.begin().id(device).hash();
      device.inbox = inbox;
    }
    return inbox;
  }

  static Notice decode(Hash space, byte[] encoded) {
    Decoder in = new Decoder(encoded);
    in.u8();
    Notice notice = new Notice(in.publicKey(), in.hash(), in.hash());
    in.finish();
    FormatException.check(notice.space().equals(space), "a notice is for another inbox");
    return notice;
  }

  @Override
  public Hash space() {
    return inboxOf(recipient);
  }

  @Override
  public Hash id() {
    return Domain.NOTICE.begin().raw(encoded()).hash();
  }

  @Override
  public byte[] encoded() {
    return new Encoder().u8(TAG).id(recipient).id(grantedSpace).id(grant).toBytes();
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
    return List.of(Topic.ACCESS);
  }
}
