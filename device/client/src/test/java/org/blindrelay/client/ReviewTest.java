package org.blindrelay.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.blindrelay.access.Role;
import org.blindrelay.client.auth.Office;
import org.blindrelay.format.FormatLevel;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ReviewTest extends WithFirm {
  private Document report(String device) {
    return firm.ship(device).document("report");
  }

  private Review.Summary review(String device) {
    return report(device).review().read();
  }

  private Hash submit(String device) {
    return report(device).review().submit(report(device).heads(), "");
  }

  private List<String> listed(String device, Review.State state) {
    return firm.ship(device).query(Query.all().where(Filter.review(state))).rows().stream()
        .peek(row -> assertThat(row.review()).isEqualTo(state))
        .map(QueryResult.Row::name)
        .toList();
  }

  @Test
  void aCommentFollowsItsRowAndIsNoPartOfWhatIsSignedOrUndone() {
    firm.writers("t1");
    report("t1").put(json("{'rows':[{'id':'a','mm':1},{'id':'b','mm':2}]}"));
    submit("t1");
    firm.settle();
    List<Hash> seen = report("admin").heads();
    report("t1").edit(edit -> edit.remove("/rows/0"));
    firm.settle();

    Review review = report("admin").review();
    Hash comment = review.comment(seen, "/rows/1/mm", "Measure it again");
    assertThat(review.comment(seen, "/rows/1/mm", "Measure it again")).isEqualTo(comment);
    review.comment(seen, "/rows/0/mm", "And this");
    review.sendBack(seen, "Two points");
    firm.settle();

    assertThat(listed("t1", Review.State.RETURNED)).containsExactly("report");
    assertThat(listed("t1", Review.State.NONE)).isEmpty();
    assertThat(review("t1").notes())
        .extracting(note -> note.author() + " " + note.kind() + " " + note.pointer())
        .containsExactly(
            "t1 SUBMIT ", "admin COMMENT /rows/0/mm", "admin COMMENT /rows", "admin RETURN ");
    assertThatThrownBy(() -> report("t1").review().sendBack(seen, ""))
        .hasMessageContaining("approver");

    report("admin").signOffs().sign(report("admin").heads(), "");
    firm.settle();
    report("t1").review().comment(report("t1").heads(), "", "Thanks");
    assertThat(report("t1").signOffs().state()).isEqualTo(SignOff.State.SIGNED);
    assertThat(listed("t1", Review.State.NONE)).containsExactly("report");
    report("t1").undo();
    assertThat(report("t1").read().getAsJsonArray("rows")).hasSize(2);
    assertThat(review("t1").notes()).hasSize(6);
  }

  @Test
  void aSubmissionDoesNotAnswerAReturnThatItsAuthorHadNotSeen() {
    firm.writers("t1");
    report("t1").put("{}");
    firm.settle();
    List<Hash> onScreen = report("t1").heads();
    report("admin").review().sendBack(report("admin").heads(), "");
    firm.settle();

    report("t1").review().submit(onScreen, "");
    assertThat(review("t1").state()).isEqualTo(Review.State.RETURNED);
    submit("t1");
    assertThat(review("t1").state()).isEqualTo(Review.State.SUBMITTED);
  }

  // mizzen-1, mizzen-2
  @Test
  void onlyASignOffThatCountsEndsTheReviewAndSigningAgainEndsWhatCameApart() {
    firm.writers("t1", "rita");
    firm.ship("admin").appointApprover("rita");
    report("t1").put("{}");
    submit("t1");
    firm.settle();
    firm.ship("admin").withoutSync().withdrawApprover("rita");
    report("rita").signOffs().sign(report("rita").heads(), "");
    firm.settle();
    assertThat(listed("admin", Review.State.SUBMITTED)).containsExactly("report");

    report("admin").signOffs().sign(report("admin").heads(), "");
    report("t1").review().submit(report("t1").heads(), "Again");
    firm.settle();
    assertThat(review("admin").state()).isEqualTo(Review.State.SUBMITTED);
    report("admin").signOffs().sign(report("admin").heads(), "");
    assertThat(listed("admin", Review.State.NONE)).containsExactly("report");
  }

  @Test
  void aFormCanAskThatTheSignerIsNotTheOnlyAuthor() {
    firm.writers("t1", "t2", "t3");
    People people = firm.admin().organization().people();
    Roster roster =
        new Roster(
            List.of(
                Roster.device("Ida", "t1"),
                Roster.device("Ida", "t2"),
                Roster.device("Ben", "t3"),
                Roster.Row.of("Ida", "", "", "", "*", Roster.APPROVER),
                Roster.personRole("Ben", "*", Role.WRITER)));
    people.apply(roster, people.plan(roster).code());
    Form form = form("'x-second-person':true,'properties':{'a':{'type':'string'}}");
    firm.ship("admin").forms().publish(form);
    report("t2").put(json("{'$form':'" + form.id() + "'}"));
    firm.settle();
    report("t3").review().comment(report("t3").heads(), "/a", "Fine");
    firm.settle();

    assertThatThrownBy(() -> report("t1").signOffs().sign(report("t1").heads(), ""))
        .hasMessageContaining("second person");
    report("t3").edit(edit -> edit.set("/a", "Sound"));
    firm.settle();
    assertThat(report("t1").signOffs().sign(report("t1").heads(), "").person()).isEqualTo("Ida");
  }

  @Test
  void aColleagueWhoseWorkDoesNotShowIsNoSecondPerson() {
    Form form =
        form("'x-second-person':true,'properties':{'a':{'type':'string'},'b':{'type':'string'}}");
    firm.ship("admin").forms().publish(form);
    report("admin").put(json("{'$form':'" + form.id() + "','a':'Aurora'}"));
    firm.writers("t1");
    report("t1").edit(edit -> edit.set("/a", "Aurorax"));
    report("t1").undo();
    report("t1").edit(edit -> edit.set("/b", ""));
    report("t1").attach("slip.jpg", new byte[] {1});
    report("t1").edit(edit -> edit.detach("slip.jpg"));
    firm.settle();
    assertThatThrownBy(() -> report("admin").signOffs().sign(report("admin").heads(), ""))
        .hasMessageContaining("second person");

    report("t1").attach("weld.jpg", new byte[] {1});
    firm.settle();
    assertThat(report("admin").signOffs().sign(report("admin").heads(), "").signer())
        .isEqualTo("admin");
  }

  @Test
  void aResentSignOffEndsNoReturnThatCameMeanwhile() {
    firm.writers("rita");
    firm.ship("admin").appointApprover("rita");
    report("admin").put("{}");
    firm.settle();
    List<Hash> seen = report("rita").heads();
    SignOff first = report("rita").signOffs().sign(seen, "");
    report("admin").review().sendBack(report("admin").heads(), "Do not issue");
    firm.settle();

    assertThat(report("rita").signOffs().sign(seen, "")).isEqualTo(first);
    assertThat(review("rita").state()).isEqualTo(Review.State.RETURNED);
  }

  @Test
  void aReadAfterAnEditDoesNotDecryptTheHistoryAgain() {
    firm.writers("t1");
    report("t1").put("{}");
    for (int reading = 0; reading < 500; reading++) {
      int value = reading;
      report("t1").edit(edit -> edit.set("/mm", value));
    }
    firm.settle();
    submit("t1");
    firm.settle();
    report("admin").signOffs().sign(report("admin").heads(), "");
    assertThat(review("admin").notes()).hasSize(2);
    long before = firm.admin().core().documents().changesDecrypted();

    report("admin").edit(edit -> edit.set("/mm", 0));

    assertThat(review("admin").notes()).hasSize(2);
    assertThat(report("admin").signOffs().state()).isEqualTo(SignOff.State.AMENDED);
    assertThat(firm.admin().core().documents().changesDecrypted() - before).isLessThan(100);
  }

  /** The model knows only which notes each author could read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void everyDeviceShowsWhatItsNotesMeanThroughRemovalsRestoresAndSalvages(int seed) {
    Random random = new Random(seed);
    List<String> all = List.of("admin", "t1", "t2");
    report("admin").put("{}");
    firm.writers("t1", "t2");
    firm.backUp("t1");
    Map<Hash, List<Hash>> hadSeen = new HashMap<>();
    for (int step = 0; step < 40; step++) {
      String by = all.get(random.nextInt(3));
      Review review = report(by).review();
      List<Hash> heads = report(by).heads();
      List<Hash> shown = review.read().notes().stream().map(Review.Note::id).toList();
      int roll = firm.ship(by).role() == null ? 9 : random.nextInt(12);
      switch (roll) {
        case 0, 1 -> hadSeen.put(review.submit(heads, "step " + step), shown);
        case 2 -> review.comment(heads, "/a", "step " + step);
        case 3, 4 -> report("admin").review().sendBack(report("admin").heads(), "step " + step);
        case 5 -> firm.backUp("t1");
        case 6 -> firm.restore("t1");
        case 7 -> firm.salvage(by);
        case 8 -> firm.meet("t1", "admin");
        case 9 -> toggleMembership();
        default -> meetIfMember();
      }
      all.forEach(device -> check(device, hadSeen));
    }
    firm.ship("admin").add("t2", Role.WRITER);
    firm.settle();
    firm.ship("admin").admitAll();
    firm.settle();
    assertThat(review("admin").notes()).isNotEmpty();
    all.forEach(device -> assertThat(review(device)).isEqualTo(review("admin")));

    firm.erase("report");
    firm.settle();
    all.forEach(device -> assertThat(review(device).notes()).isEmpty());
  }

  private boolean isMember() {
    return firm.ship("admin").members().stream().anyMatch(member -> member.name().equals("t2"));
  }

  private void meetIfMember() {
    if (isMember()) {
      firm.meet("t2", "admin");
    }
  }

  private void toggleMembership() {
    if (isMember()) {
      firm.ship("admin").withoutSync().remove("t2");
    } else {
      firm.ship("admin").add("t2", Role.WRITER);
      firm.meet("t2", "admin");
    }
  }

  private void check(String device, Map<Hash, List<Hash>> hadSeen) {
    List<Review.Note> notes = review(device).notes();
    List<Hash> submissions =
        notes.stream().map(Review.Note::id).filter(hadSeen::containsKey).toList();
    boolean isReturned =
        notes.stream()
            .filter(note -> note.kind() == Review.Kind.RETURN)
            .anyMatch(
                note -> submissions.stream().noneMatch(id -> hadSeen.get(id).contains(note.id())));
    Review.State due =
        isReturned
            ? Review.State.RETURNED
            : submissions.isEmpty() ? Review.State.NONE : Review.State.SUBMITTED;
    assertThat(review(device).state()).isEqualTo(due);
    assertThat(listed(device, due)).containsExactly("report");
  }

  @Test
  void besideTheReleaseBeforeThereAreNoNotes() {
    Office office = new Office(1, FormatLevel.OLDEST);
    Document report = office.report(office.admin);
    report.put("{}");
    assertThatThrownBy(() -> report.review().submit(report.heads(), ""))
        .hasMessageContaining("org level 0.6");
  }
}
