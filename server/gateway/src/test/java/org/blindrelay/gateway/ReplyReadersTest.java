package org.blindrelay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import org.blindrelay.format.Encoder;
import org.blindrelay.format.FormatException;
import org.blindrelay.reconcile.Reply;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Answer;
import org.blindrelay.wire.Frame;
import org.blindrelay.wire.Listing;
import org.blindrelay.wire.Objects;
import org.blindrelay.wire.Push;
import org.blindrelay.wire.Receipt;
import org.blindrelay.wire.Refusal;
import org.blindrelay.wire.Stored;
import org.junit.jupiter.api.Test;

/** Compares the readers that skip a reply's body with the generated parser. */
class ReplyReadersTest {
  private final Random random = new Random(34);

  @Test
  void aReplyIsWrittenAndReadAsItsFrameIs() {
    for (int i = 0; i < 5000; i++) {
      Frame frame = frame();
      Frame passed =
          frame.toBuilder().clearSession().clearMapVersion().clearBehind().setNode(i).build();
      for (Reply reply : new Reply[] {Reply.of(frame), Reply.read(frame.toByteArray())}) {
        assertThat(reply.toBytes()).isEqualTo(frame.toByteArray());
        assertThat(reply.from(i).toBytes()).isEqualTo(passed.toByteArray());
        compareFields(reply, frame);
      }
    }
  }

  @Test
  void changedBytesAreLeftToTheParserOrMeanWhatItSays() {
    int sound = 0;
    int malformed = 0;
    for (int i = 0; i < 200_000; i++) {
      byte[] bytes = changed(frame().toByteArray());
      Reply reply = Reply.read(bytes);
      if (reply == null) {
        continue;
      }
      Frame expected = unlessMalformed(() -> Wire.frame(bytes));
      assertThat(unlessMalformed(reply::toFrame)).isEqualTo(expected);
      if (expected != null) {
        compareFields(reply, expected);
        sound++;
      } else {
        // Any other exception would stop the gateway.
        unlessMalformed(() -> ReplyFields.answered(reply.body()));
        unlessMalformed(() -> ReplyFields.refused(reply.body()));
        unlessMalformed(() -> ReplyFields.pushed(reply.body()));
        unlessMalformed(() -> ReplyFields.withoutItems(reply.body()));
        malformed++;
      }
    }
    assertThat(sound).isGreaterThan(10_000);
    assertThat(malformed).isGreaterThan(5000);
  }

  private static void compareFields(Reply reply, Frame frame) {
    if (frame.hasAnswer()) {
      assertThat(ReplyFields.answered(reply.body()))
          .isEqualTo(frame.getAnswer().getListingsList().stream().map(Listing::getIndex).toList());
    } else if (frame.hasPush()) {
      Push push = frame.getPush();
      assertThat(ReplyFields.pushed(reply.body()))
          .isEqualTo(
              new ReplyFields.Pushed(push.getId(), push.getMoreCount() > 0, push.getBacklog()));
    }
  }

  private static <T> T unlessMalformed(Supplier<T> read) {
    try {
      return read.get();
    } catch (FormatException e) {
      return null;
    }
  }

  private byte[] changed(byte[] bytes) {
    int at = random.nextInt(bytes.length);
    byte[] changed = bytes;
    switch (random.nextInt(6)) {
      case 0 -> changed = Arrays.copyOf(bytes, at + 1);
      case 1 -> changed = new Encoder().raw(bytes).raw(frame().toByteArray()).toBytes();
      case 2, 3 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
      default -> bytes[at] = (byte) random.nextInt();
    }
    return random.nextInt(3) == 0 ? changed(changed) : changed;
  }

  private Frame frame() {
    Frame.Builder frame = Frame.newBuilder().setRequest(number()).setSession(number() >>> 1 | 1);
    frame.setMapVersion(number()).setBehind(random.nextBoolean());
    Answer.Builder answer = Answer.newBuilder().setSignature(bytes());
    Push.Builder push = Push.newBuilder().setSpace(bytes()).setId(bytes()).setItem(bytes());
    for (int i = random.nextInt(4); i > 0; i--) {
      answer.addListings(
          Listing.newBuilder().setIds(bytes()).addWeights(i).setIndex((int) number()));
      push.addMore(Push.newBuilder().setId(bytes()));
    }
    switch (random.nextInt(7)) {
      case 0, 1 -> frame.setAnswer(answer);
      case 2 -> frame.setPush(push.setBacklog(random.nextBoolean()));
      case 3 -> frame.setObjects(Objects.newBuilder().addParts(bytes()));
      case 4 -> frame.setReceipt(Receipt.newBuilder().setIds(bytes()).addIncarnations(number()));
      case 5 -> frame.setRefusal(Refusal.newBuilder().addAsks((int) number()));
      default -> frame.setStored(Stored.getDefaultInstance());
    }
    return frame.build();
  }

  private long number() {
    return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(64);
  }

  private ByteString bytes() {
    byte[] bytes = new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 6)];
    random.nextBytes(bytes);
    return Wire.bytes(bytes);
  }
}
