package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import org.blindrelay.format.FormatException;
import org.blindrelay.format.Part;
import org.blindrelay.host.NodeEvents;
import org.blindrelay.reconcile.ManualLoop;
import org.blindrelay.reconcile.ReplyBody;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Objects;
import org.junit.jupiter.api.Test;

class PartCacheTest {
  private static final int PART_BYTES = 10_000;

  private final ManualLoop loop = new ManualLoop();
  private final PartCache cache = new PartCache(loop, new Unheard(), 5 * PART_BYTES / 2);

  private static final class Unheard implements NodeEvents {
    @Override
    public void log(String line) {}

    @Override
    public void superseded() {}
  }

  @Test
  void theOldestLeavesFirstAndIsNoLongerClaimed() {
    for (int number = 0; number < 3; number++) {
      loop.advance(10_000);
      receive(part(number), part(number).encoded());
    }
    assertThat(cache.keptMillis()).isEqualTo(10_000);
    assertThat(named(part(1))).isEqualTo(part(1).encoded());
    assertThat(named(part(2))).isEqualTo(part(2).encoded());
    assertThat(named(part(0))).isEmpty();
    assertThat(cache.keptMillis()).isZero();
  }

  @Test
  void aPartLeavesInTimeHoweverOftenItIsNamed() {
    receive(part(0), part(0).encoded());
    loop.advance(1000);
    receive(part(1), part(1).encoded());
    loop.advance(PartCache.MAX_AGE_MILLIS - 1);
    assertThat(named(part(0))).isEmpty();
    assertThat(named(part(1))).isNotEmpty();
    loop.advance(1);
    assertThat(named(part(1))).isEmpty();
  }

  @Test
  void aDamagedCopyDoesNotReplaceASoundOne() {
    receive(part(0), part(0).encoded());
    receive(part(0), part(1).encoded());
    assertThat(named(part(0))).isEqualTo(part(0).encoded());
  }

  @Test
  void aPartWithNoPlaceInItsFrameIsMalformed() {
    Objects.Builder empty = Objects.newBuilder().addCached(Objects.Cached.getDefaultInstance());
    assertThatThrownBy(() -> fill(empty)).isInstanceOf(FormatException.class);
  }

  private static Part part(int number) {
    byte[] payload = new byte[PART_BYTES];
    Arrays.fill(payload, (byte) number);
    return Part.of(List.of(), payload);
  }

  private byte[] named(Part part) {
    return receive(part, new byte[0]);
  }

  /** Returns what the device gets. */
  private byte[] receive(Part part, byte[] sent) {
    Objects.Builder objects = Objects.newBuilder().addParts(Wire.bytes(sent));
    objects.addCached(Objects.Cached.newBuilder().setId(Wire.bytes(part.id())));
    return ReplyFields.objects(fill(objects)).getParts(0).toByteArray();
  }

  private ReplyBody fill(Objects.Builder objects) {
    return cache.fill(new ReplyBody.Built(Frame.BodyCase.CACHED_OBJECTS, objects.build()));
  }
}
