package org.blindrelay.sync.shipmates;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.format.Hash;
import org.blindrelay.reconcile.Link;
import org.blindrelay.reconcile.Wire;
import org.blindrelay.wire.Share;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharePagesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12_288, 40_000})
  void everySpaceIsNamedInFramesThatFitAndOnlyTheLastEndsTheTurn(int count) {
    List<Hash> spaces =
        IntStream.range(0, count)
            .mapToObj(i -> Hash.fromBytes(ByteBuffer.allocate(Hash.BYTES).putInt(i).array()))
            .toList();

    List<Share> pages =
        PeerSync.pages(Share.newBuilder().setChangesReceived(7), spaces, all -> true);

    assertThat(pages).allMatch(page -> page.getSerializedSize() < Link.MAX_FRAME_BYTES);
    assertThat(pages.stream().flatMap(page -> Wire.hashes(page.getSpaces()).stream()).toList())
        .isEqualTo(spaces);
    assertThat(pages).allMatch(page -> page.getPartial().equals(page.getSpaces()));
    assertThat(pages.subList(0, pages.size() - 1)).allMatch(Share::getMore);
    assertThat(pages.get(pages.size() - 1))
        .matches(page -> !page.getMore() && page.getChangesReceived() == 7);
  }
}
