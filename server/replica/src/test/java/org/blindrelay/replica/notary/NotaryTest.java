package org.blindrelay.replica.notary;

import static org.assertj.core.api.Assertions.assertThat;

import org.blindrelay.wire.NoteReply;
import org.blindrelay.wire.NoteRequest;
import org.blindrelay.wire.NotedRow;
import org.blindrelay.wire.Watermark;
import org.junit.jupiter.api.Test;

class NotaryTest {
  private static final Watermark NOTED =
      Watermark.newBuilder().setLineage(7).setDepth(3).setLife(2).setCount(5).setProcess(1).build();

  private final Notary notary = new Notary(NotedRow.getDefaultInstance());

  NotaryTest() {
    note(NOTED, true);
  }

  @Test
  void aRunIsPromisedToOneProcessOnly() {
    assertThat(claim(NOTED, 10).getAgrees()).isTrue();
    assertThat(claim(NOTED, 11).getAgrees()).isFalse();
    assertThat(claim(NOTED, 10).getAgrees()).isTrue();
  }

  @Test
  void aCountOfAnotherProcessInTheSameLifeProvesNothing() {
    assertThat(claim(NOTED.toBuilder().setProcess(2).setCount(9).build(), 10).getWentBack())
        .isTrue();
  }

  @Test
  void aNotaryThatWentBackRefutesButProvesNothingUntilItIsToldAgain() {
    notary.doubt();
    assertThat(claim(NOTED.toBuilder().setCount(4).build(), 10).getWentBack()).isTrue();
    assertThat(claim(NOTED, 10).getAgrees()).isFalse();
    note(NOTED, true);
    assertThat(claim(NOTED, 10).getAgrees()).isTrue();
  }

  @Test
  void aLaterLineageRefutesAStoreOnlyOnceItHasCaughtUp() {
    Watermark later = Watermark.newBuilder().setLineage(8).setDepth(4).build();
    note(later, false);
    assertThat(claim(NOTED, 10).getWentBack()).isFalse();
    note(later, true);
    assertThat(claim(NOTED, 10).getWentBack()).isTrue();
  }

  @Test
  void aLineageThatItHasMissedIsRefutedOnlyIfItIsNoDeeper() {
    assertThat(claim(NOTED.toBuilder().setLineage(8).setDepth(4).build(), 10).getWentBack())
        .isFalse();
    assertThat(claim(NOTED.toBuilder().setLineage(6).setDepth(2).build(), 10).getWentBack())
        .isTrue();
  }

  private void note(Watermark watermark, boolean settled) {
    notary.answer(NoteRequest.newBuilder().setNote(watermark).setSettled(settled).build());
  }

  private NoteReply claim(Watermark found, long process) {
    return notary.answer(
        NoteRequest.newBuilder().setFound(found).setClaim(1).setProcess(process).build());
  }
}
