package org.blindrelay.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.blindrelay.chaos.check.Promise.BACKGROUND;
import static org.blindrelay.chaos.check.Promise.FREEING;
import static org.blindrelay.chaos.check.Promise.SAVED;
import static org.blindrelay.chaos.check.Promise.VIEWS;
import static org.blindrelay.chaos.check.Story.SPACE;

import java.util.List;
import org.blindrelay.chaos.record.Event.Assured;
import org.blindrelay.chaos.record.Event.Fault;
import org.blindrelay.chaos.record.Event.Freed;
import org.blindrelay.chaos.record.Event.Saved;
import org.blindrelay.chaos.record.Event.Viewed;
import org.junit.jupiter.api.Test;

/** Histories in which a device tells its user too much, and near misses in which it does not. */
class AssurancesTest {
  private final Story story = new Story().write("ann", "a");

  @Test
  void acceptsAssurancesThatFollowTheAck() {
    story.ack("a").hold("bob", "a");
    saved("ann").upToDate("bob");
    assured("ann", story.now());
    assured("bob", story.now());
    freed("ann");
    assertThat(freed("bob", "a").broken()).isEmpty();
  }

  @Test
  void catchesAnAuthorWhoSaysSavedBeforeTheAck() {
    assertThat(saved("ann").ack("a").broken()).containsExactly(SAVED);
  }

  @Test
  void catchesSavedWorkThatALaterSyncLacks() {
    story.hold("bob", "a").write("bob", "b", "a").hold("ann", "b");
    story.write("ann", "c", "b");
    story.add(at -> new Saved(at, "bob", SPACE, List.of("c")));
    story.sync("bob", true, story.now() - 2);
    assertThat(story.broken()).as("a sync that began earlier").isEmpty();
    assertThat(story.upToDate("bob").broken()).containsExactly(SAVED);
  }

  @Test
  void catchesSavedWorkThatTwoReplicasCannotHave() {
    story.hold("bob", "a");
    saved("bob").add(at -> new Fault(at, 0, "kill", List.of(0, 1), true));
    assertThat(story.broken()).contains(SAVED);
  }

  @Test
  void catchesFreeingOfOwnUnackedWork() {
    assertThat(freed("ann").ack("a").broken()).containsExactly(FREEING);
  }

  @Test
  void catchesFreeingOfAShipmatesUnackedWork() {
    story.hold("bob", "a");
    assertThat(freed("bob", "a").ack("a").broken()).containsExactly(FREEING);
  }

  @Test
  void catchesUpToDateWithAnUnackedEdit() {
    assertThat(assured("ann", story.now()).ack("a").broken()).containsExactly(BACKGROUND);
  }

  @Test
  void catchesUpToDateAsOfATimeWhenMoreWasAcked() {
    long before = story.now();
    story.ack("a");
    assertThat(assured("bob", before).broken()).isEmpty();
    assertThat(assured("bob", story.now()).broken()).containsExactly(BACKGROUND);
  }

  @Test
  void catchesAViewThatDiffers() {
    story.add(at -> new Viewed(at, "ann", SPACE, "change feed", List.of("report is missing")));
    assertThat(story.broken()).containsExactly(VIEWS);
  }

  private Story saved(String device) {
    return story.add(at -> new Saved(at, device, SPACE, List.of("a")));
  }

  private Story freed(String device, String... carried) {
    return story.add(at -> new Freed(at, device, SPACE, List.of(carried)));
  }

  private Story assured(String device, long asOf) {
    return story.add(at -> new Assured(at, at, asOf, device));
  }
}
