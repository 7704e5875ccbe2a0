package org.blindrelay.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StatementTest {
  private final Random random = new Random(2);
  private final Signer author = Signer.generate(random);
  private final Statement founding = Statement.founding(author, new byte[] {1, 2, 3});
  private final Hash space = founding.space();
  private final Verifier verifier = new Verifier();

  @Test
  void aFoundingRecordNamesItsSpaceAndNoOther() {
    assertThat(verifier.verify(space, founding.encoded()).item().id()).isEqualTo(space);
    assertThatThrownBy(() -> verifier.verify(Hash.ZERO, founding.encoded()))
        .hasMessageContaining("another space");
  }

  @Test
  void aNoticeBelongsInItsRecipientsInbox() {
    Notice notice = new Notice(author.publicKey(), space, founding.id());
    assertThat(verifier.verify(notice.space(), notice.encoded()).item()).isEqualTo(notice);
    assertThatThrownBy(() -> verifier.verify(space, notice.encoded()))
        .hasMessageContaining("another inbox");
  }

  @Test
  void noMutationOfASignedRecordVerifies() {
    Topic topic = Topic.fromBytes(Arrays.copyOf(space.toBytes(), Topic.BYTES));
    List<Hash> ids = List.of(founding.id());
    for (Statement record :
        List.of(
            founding,
            Statement.access(space, author, ids, List.of(), new byte[5]),
            Statement.snapshot(space, author, topic, ids, ids, new byte[5]))) {
      assertThat(verifier.verify(space, record.encoded()).item().id()).isEqualTo(record.id());
      for (int round = 0; round < 3000; round++) {
        byte[] mutant = Mutations.of(record.encoded(), random);
        if (!Arrays.equals(mutant, record.encoded())) {
          assertThatThrownBy(() -> verifier.verify(space, mutant))
              .isInstanceOf(FormatException.class);
        }
      }
    }
  }

  @Test
  void oversizedInputIsRefused() {
    assertThatThrownBy(() -> Item.parseStored(space, new byte[Item.MAX_BYTES + 1]))
        .hasMessageContaining("larger than 256 KiB");
    assertThatThrownBy(() -> Part.decode(new byte[Part.MAX_BYTES + 1]))
        .hasMessageContaining("larger than 64 KiB");
  }

  @Test
  void numbersMustBeInTheirShortestForm() {
    for (long value : new long[] {0, 127, 128, Long.MAX_VALUE, -1}) {
      assertThat(new Decoder(new Encoder().varint(value).toBytes()).varint()).isEqualTo(value);
    }
    assertThatThrownBy(() -> new Decoder(new byte[] {(byte) 0x81, 0}).varint())
        .hasMessageContaining("shortest");
  }
}
