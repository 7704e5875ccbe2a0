package org.blindrelay.chaos.cases;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.blindrelay.format.Hash;
import org.blindrelay.format.Item;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.store.Cursor;
import org.blindrelay.wire.Ask;
import org.blindrelay.wire.Descend;
import org.blindrelay.wire.Follow;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Get;
import org.blindrelay.wire.Incarnation;
import org.blindrelay.wire.Inspect;
import org.blindrelay.wire.Place;
import org.blindrelay.wire.Put;
import org.blindrelay.wire.Read;
import org.blindrelay.wire.Release;
import org.blindrelay.wire.ReplicaHeader;

/** Frames that parse, with fields that are half right and half extreme. */
final class Nonsense {
  private static final List<Long> NUMBERS =
      List.of(0L, 0L, 1L, 2L, 3L, -1L, 1L << 31, 1L << 40, Long.MAX_VALUE, Long.MIN_VALUE);

  private final Random random = new Random(1);
  private final Hash space;
  private final long epoch;
  private final List<? extends Item> items;

  Nonsense(Hash space, long epoch, List<? extends Item> items) {
    this.space = space;
    this.epoch = epoch;
    this.items = items;
  }

  Frame next() {
    Frame.Builder frame = Frame.newBuilder().setRequest(number()).setSession(number());
    frame.setNode(mostly(random.nextInt(3), (int) number())).setDevice(bytes());
    switch (random.nextInt(9)) {
      case 0, 1 ->
          frame.setPut(
              Put.newBuilder()
                  .setSpace(space())
                  .setEpoch(mostly(epoch, number()))
                  .setOfferedItems(mostly(ByteString.EMPTY, bytes()))
                  .setOfferedParts(mostly(ByteString.EMPTY, bytes()))
                  .addAllParts(some(this::bytes))
                  .addAllItems(some(this::item)));
      case 2 ->
          frame.setRead(
              Read.newBuilder()
                  .setNonce(bytes())
                  .setLeaseMs(mostly(0, (int) number()))
                  .addAllAsks(some(this::ask)));
      case 3 ->
          frame.setGet(
              Get.newBuilder()
                  .setSpace(space())
                  .setItems(bytes())
                  .setParts(bytes())
                  .setWithParts(random.nextBoolean())
                  .setRecheck(random.nextBoolean()));
      case 4 ->
          frame.setDescend(
              Descend.newBuilder()
                  .setSpace(space())
                  .setPlace(place())
                  .addAllPaths(some(this::number)));
      case 5 -> frame.setList(ask());
      case 6 -> frame.setRelease(Release.newBuilder().setNonce(bytes()));
      case 7 -> frame.setInspect(Inspect.newBuilder().setSpace(space()).setItems(bytes()));
      default -> frame.setFollow(Follow.newBuilder().setPosition(number()));
    }
    return random.nextBoolean() ? frame.build() : frame.setReplica(takeOver()).build();
  }

  /** A header that would stop a node which believed it, as superseded by a later process. */
  ReplicaHeader takeOver() {
    Incarnation later = Incarnation.newBuilder().setNumber(1_000_000).build();
    return ReplicaHeader.newBuilder()
        .setEpoch(epoch)
        .setSlot(random.nextInt(3))
        .addAllIncarnations(List.of(later, later, later))
        .build();
  }

  private Ask ask() {
    return Ask.newBuilder()
        .setSpace(space())
        .setEpoch(mostly(epoch, number()))
        .addAllPlaces(mostly(List.of(place(), place(), place()), some(this::place)))
        .setTopic(mostly(ByteString.EMPTY, bytes()))
        .addAllHeld(some(this::number))
        .build();
  }

  private Place place() {
    Place start = Wire.place(Cursor.START);
    return start.toBuilder()
        .setPosition(number())
        .setHash(mostly(start.getHash(), bytes()))
        .build();
  }

  private ByteString item() {
    byte[] encoded = pick(items).encoded().clone();
    encoded[random.nextInt(encoded.length)] = (byte) number();
    return ByteString.copyFrom(encoded, 0, mostly(encoded.length, random.nextInt(encoded.length)));
  }

  private ByteString space() {
    return mostly(Wire.bytes(space), bytes());
  }

  private ByteString bytes() {
    byte[] bytes = new byte[pick(List.of(0, 0, 1, 16, 31, 32, 32, 64, 1000))];
    random.nextBytes(bytes);
    return mostly(ByteString.copyFrom(bytes), Wire.bytes(pick(items).id()));
  }

  private long number() {
    return pick(NUMBERS);
  }

  private <T> List<T> some(Supplier<T> maker) {
    return Stream.generate(maker).limit(random.nextInt(4)).toList();
  }

  private <T> T mostly(T usual, T odd) {
    return random.nextInt(5) == 0 ? odd : usual;
  }

  private <T> T pick(List<? extends T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
