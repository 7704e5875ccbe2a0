package org.blindrelay.reconcile;

import static org.blindrelay.format.FormatException.check;

import java.util.List;
import java.util.function.Consumer;
import org.blindrelay.format.Bundle;
import org.blindrelay.format.BundleHeader;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Part;
import org.blindrelay.store.LogEntry;
import org.blindrelay.store.SpaceStore;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Objects;
import org.jspecify.annotations.Nullable;

/** The reply to one Get, cut into frames small enough that a dropped link loses little. */
final class Shipment {
  static final int MAX_IDS = 512;

  /** A bundle with more parts than this does not bring them along. */
  private static final int MAX_RIDING_PARTS = 16;

  private static final int FRAME_BYTES = 64 * 1024;
  private static final int MAX_BYTES = 4 * 1024 * 1024;

  private final Holdings holdings;
  private final SpaceStore space;
  private final Get request;
  private final Consumer<Frame.Builder> reply;
  private Objects.Builder frame = Objects.newBuilder();
  private int frameBytes;
  private int totalBytes;

  Shipment(Holdings holdings, Hash space, Get request, Consumer<Frame.Builder> reply) {
    this.holdings = holdings;
    this.space = holdings.store().space(space);
    this.request = request;
    this.reply = reply;
  }

  /** The most that fetching an item can move. */
  static int weight(LogEntry entry) {
    return entry.bytes() + (rides(entry.partCount()) ? entry.partCount() * Part.MAX_BYTES : 0);
  }

  private static boolean rides(int partCount) {
    return partCount <= MAX_RIDING_PARTS;
  }

  void send() {
    List<Hash> items = Wire.hashes(request.getItems());
    List<Hash> parts = Wire.hashes(request.getParts());
    check(items.size() + parts.size() <= MAX_IDS, "more than 512 objects were asked for at once");
    int index = 0;
    for (Hash id : items) {
      add(index++, id, item(id));
    }
    for (Hash id : parts) {
      add(index++, id, part(id));
    }
    sendFrame();
  }

  private void sendFrame() {
    if (request.getParts().isEmpty()) {
      frame.setItemsOf(request.getSpace());
    }
    reply.accept(Frame.newBuilder().setObjects(frame));
  }

  private byte @Nullable [] item(Hash id) {
    long position = space.position(id);
    if (position == 0
        || (request.getRecheck() && holdings.recheckedItem(space.id(), position) == null)) {
      return null;
    }
    byte[] encoded = space.bodyToSend(position);
    if (encoded != null && request.getWithParts()) {
      for (Hash part : ridingParts(encoded)) {
        byte[] body = space.partToSend(part);
        if (body != null) {
          makeRoom(body.length);
          frame.addParts(Wire.bytes(body));
        }
      }
    }
    return encoded;
  }

  /** Reads only the header: the reader verifies the rest. */
  private List<Hash> ridingParts(byte[] encoded) {
    try {
      List<Hash> parts =
          Bundle.isBundle(encoded) ? BundleHeader.ofStored(space.id(), encoded).parts() : List.of();
      return rides(parts.size()) ? parts : List.of();
    } catch (FormatException e) {
      return List.of(); // The reader will reject it, and ask for a recheck.
    }
  }

  private byte @Nullable [] part(Hash id) {
    byte[] body = request.getRecheck() ? space.part(id) : space.partToSend(id);
    if (body != null && request.getRecheck() && !Part.isEncodingOf(id, body)) {
      space.markPartDamaged(id);
      return null;
    }
    return body;
  }

  private void add(int index, Hash id, byte @Nullable [] encoded) {
    Objects.Body.Builder body = Objects.Body.newBuilder().setIndex(index);
    if (encoded != null) {
      makeRoom(encoded.length);
      body.setEncoded(Wire.bytes(encoded));
    } else {
      body.setDamaged(space.isDamaged(id));
    }
    frame.addBodies(body);
  }

  private void makeRoom(int bytes) {
    if (frameBytes > 0 && frameBytes + bytes > FRAME_BYTES) {
      sendFrame();
      frame = Objects.newBuilder();
      frameBytes = 0;
    }
    frameBytes += bytes;
    totalBytes += bytes;
    check(totalBytes <= MAX_BYTES, "more than 4 MiB was asked for at once");
  }
}
