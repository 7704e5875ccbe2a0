package org.blindrelay.client.documents;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.blindrelay.access.PublicFile;
import org.blindrelay.access.Role;
import org.blindrelay.client.Document;
import org.blindrelay.client.Form;
import org.blindrelay.client.IssuedReport;
import org.blindrelay.client.SignOffs;
import org.blindrelay.client.auth.Approvals;
import org.blindrelay.client.auth.Office;
import org.blindrelay.client.issue.IssuedReader;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IssuedReportTest {
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
  private static byte[] file;
  private static PublicFile organization;

  @BeforeAll
  static void issue() throws IOException {
    Office office = new Office(1);
    Form form = FormsTest.example("safety-checklist");
    new StoredForms(office.admin.documents(), office.admin, office.space).publish(form);
    Core rita = office.member("rita", Role.WRITER);
    office.admin.run(() -> Approvals.set(office.admin.workspace(), office.space, "rita", true));
    office.carry(office.admin, rita);
    rita.setClock(() -> NOON);
    Document report = office.report(rita);
    report.put("{\"title\": \"A rude draft\"}");
    report.attach("davit.png", new byte[100]);
    report.attach("log.html", "<script>".getBytes(UTF_8));
    report.put(
        """
        {"$form": "%s", "title": "<script>alert(1)</script>", "vessel": "Ærø", "date": "2027-01-05",
         "briefed": true, "persons": 12, "fire": {"result": "good"}, "doors": {"result": "na"},
         "lifeboats": {"result": "defect", "defect": "Seized", "due": "2027-02-01",
                       "photos": ["davit.png"]},
         "extra": [{"id": "a", "mm": 11.50}]}"""
            .formatted(form.id()));
    Hash signOff = report.signOffs().sign(report.heads(), "Seen on board").id();
    report.edit(edit -> edit.set("/vessel", "A later edit"));
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(signOff, SignOffs.Layout.WHOLE, true, out);
    file = out.toByteArray();
    organization = publicFile(office);
  }

  @Test
  void itShowsAllOfTheSignedVersionAsTextAndNothingElse() {
    String html = new String(file, UTF_8);
    String evidence = new String(Base64.getDecoder().decode(html.split("\"", 9)[7]), UTF_8);

    assertThat(html)
        .contains(
            "&lt;script&gt;", "Ærø", "Not fitted", "11.50", "2027-01-05 12:00 UTC", "image/png")
        .doesNotContain("<script", "text/html");
    assertThat(html + evidence).doesNotContain("rude draft", "later edit");
    IssuedReport verified = verify(file);
    assertThat(verified.signer()).isEqualTo("rita");
    assertThat(verified.signedAt()).isEqualTo(NOON);
    assertThat(verified.attachments()).containsExactly("davit.png", "log.html");
  }

  @Test
  void noByteCanBeChangedAddedOrCut() {
    for (int at = 0; at < file.length; at += 7) {
      byte[] changed = file.clone();
      changed[at] ^= (byte) (1 << at % 3);
      assertThatThrownBy(() -> verify(changed), "byte %d", at).hasMessageContaining("not verify");
    }
    for (int length : new int[] {0, 100, file.length - 1, file.length + 1}) {
      assertThatThrownBy(() -> verify(Arrays.copyOf(file, length)))
          .hasMessageContaining("not verify");
    }
  }

  @Test
  void aFileThatWasIssuedByAnEarlierBuildStillVerifies() throws IOException {
    try (InputStream in = getClass().getResourceAsStream("/issued-by-0.4.0.html")) {
      assertThat(new IssuedReader(in).read().reason()).isEqualTo("Seen on board");
    }
    try (InputStream in = getClass().getResourceAsStream("/issued-by-0.5.0.html")) {
      assertThat(new IssuedReader(in).read().value().toString()).contains("11875.5", "review");
    }
  }

  // plumb-3
  @Test
  void aStrangersOrganizationOfTheSameNameDoesNotVerify() {
    assertThat(IssuedReport.verify(new ByteArrayInputStream(file), organization).signer())
        .isEqualTo("rita");
    Office stranger = new Office(2);
    Document forged = stranger.report(stranger.admin);
    forged.put("{}");
    InputStream in = new ByteArrayInputStream(signAndIssue(forged));
    assertThatThrownBy(() -> IssuedReport.verify(in, organization))
        .hasMessageContaining("another organization");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'review':'Internal' | /review",
        "'hull':{'note':'Sound','review':{'by':'Rita'}} | /hull/review",
        "'rows':[{'id':'a'},{'id':'b','review':1},{'id':'c','review':2}] | /rows/*/review"
      })
  void aKeyThatTheFormLacksIsIssuedOnlyOnRequest(String members, String named) {
    Office office = new Office(1);
    String fields = "'properties':{'note':{'type':'string'}}";
    Form form =
        Form.parse(
            "{'$id':'f','properties':{'hull':{'type':'object',%1$s},'rows':{'type':'array','items':{%1$s}}}}"
                .formatted(fields)
                .replace('\'', '"'));
    new StoredForms(office.admin.documents(), office.admin, office.space).publish(form);
    Document report = office.report(office.admin);
    report.put(("{'$form':'" + form.id() + "'," + members + "}").replace('\'', '"'));
    Hash signOff = report.signOffs().sign(report.heads(), "").id();
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    report.signOffs().issue(signOff, copy);
    assertThat(copy.toString(UTF_8) + verify(copy.toByteArray()).value()).doesNotContain("review");
    assertThatThrownBy(() -> report.signOffs().issue(signOff, SignOffs.Layout.WHOLE, out))
        .hasMessageContaining(named);
    assertThat(out.size()).isZero();
    assertThat(report.signOffs().otherKeys(signOff)).containsExactly(named);
    report.signOffs().issue(signOff, SignOffs.Layout.WHOLE, true, out);
    assertThat(verify(out.toByteArray()).value()).isEqualTo(report.read());
  }

  @ParameterizedTest
  @CsvSource({"FIRST,1", "SECOND,2", "WHOLE,3"})
  void aFileVerifiesOnlyInTheLayoutThatItNames(SignOffs.Layout layout, int version) {
    Office office = new Office(1);
    Document report = office.report(office.admin);
    report.put("{\"findings\":[{\"id\":\"A\",\"text\":\"Worn to 11.5 mm\"}]}");
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(report.signOffs().sign(report.heads(), "").id(), layout, out);

    assertThat(verify(out.toByteArray()).value()).isEqualTo(report.read());
    assertThat(out.toString(UTF_8)).as("what a search finds").contains("Worn to 11.5 mm");
    for (int other : List.of(version % 3 + 1, (version + 1) % 3 + 1, 4)) {
      String renamed = out.toString(UTF_8).replace("-report-" + version, "-report-" + other);
      assertThatThrownBy(() -> verify(renamed.getBytes(UTF_8))).hasMessageContaining("not verify");
    }
  }

  @Test
  void aCopyIsIssuedAlsoWhereItsSealStartsAsAGrantsWordDoes() {
    // A seal starts with its space's id, and these ids start with a + in Base64.
    Office office =
        IntStream.iterate(1, seed -> seed + 1)
            .mapToObj(Office::new)
            .filter(each -> each.space.toString().matches("f[89ab].*"))
            .findFirst()
            .orElseThrow();
    Form form =
        Form.parse(
            "{\"$id\":\"f\",\"properties\":{\"a\":{\"type\":\"string\",\"x-internal\":true}}}");
    new StoredForms(office.admin.documents(), office.admin, office.space).publish(form);
    Document report = office.report(office.admin);
    for (String reason : List.of("a", "bb", "ccc")) {
      report.put("{\"$form\":\"" + form.id() + "\",\"a\":\"" + reason + "\"}");
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      report.signOffs().issue(report.signOffs().sign(report.heads(), reason).id(), out);
      assertThat(
              IssuedReport.verify(new ByteArrayInputStream(out.toByteArray()), publicFile(office))
                  .signer())
          .isEqualTo("admin");
    }
  }

  static PublicFile publicFile(Office office) {
    return new PublicFile(office.admin.with(parts -> parts.organization), Set.of(), Set.of());
  }

  @ParameterizedTest
  @CsvSource({
    "NC-2027-015,true",
    "20270105-0015,true",
    "3f2a9c1e-77b0,false",
    "3f2a9c1e77b0,false"
  })
  void itShowsARowsIdUnlessAProgramMadeIt(String id, boolean shows) {
    Office office = new Office(1);
    Document report = office.report(office.admin);
    report.put("{\"findings\":[{\"id\":\"" + id + "\",\"text\":\"Rust\"}]}");
    byte[] issued = signAndIssue(report);

    assertThat(verify(issued).value()).isEqualTo(report.read());
    assertThat(new String(issued, UTF_8).contains(id)).isEqualTo(shows);
    assertThat(new String(issued, UTF_8)).contains("blindrelay-report-" + (shows ? 3 : 1));

    ByteArrayOutputStream first = new ByteArrayOutputStream();
    report.signOffs().issue(verify(issued).seal(), SignOffs.Layout.FIRST, first);
    assertThat(verify(first.toByteArray()).value()).isEqualTo(report.read());
    assertThat(first.toString(UTF_8)).contains("blindrelay-report-1").doesNotContain(id);
  }

  @Test
  void theOrganizationsFileNamesARevokedSignerOrGrantor() {
    Office office = new Office(1);
    Core chief = office.member("chief", Role.ADMIN);
    Core rita = office.member("rita", Role.WRITER);
    office.member("ben", Role.WRITER);
    office.carry(office.admin, chief);
    chief.run(() -> Approvals.set(chief.workspace(), office.space, "rita", true));
    office.carry(chief, rita);
    office.report(rita).put("{}");
    IssuedReport issued = verify(signAndIssue(office.report(rita)));
    Function<String, List<PublicKey>> afterRevoking =
        name -> {
          Office.revoke(office.admin, name);
          return issued.disownedBy(
              office.admin.with(
                  parts ->
                      new PublicFile(
                          parts.organization, parts.revocations.list().revoked(), Set.of())));
        };

    assertThat(afterRevoking.apply("ben")).isEmpty();
    assertThat(afterRevoking.apply("chief")).containsExactly(chief.identity().id());
    assertThat(afterRevoking.apply("rita")).contains(rita.identity().id());
  }

  private static byte[] signAndIssue(Document report) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(report.signOffs().sign(report.heads(), "").id(), out);
    return out.toByteArray();
  }

  private static IssuedReport verify(byte[] bytes) {
    return new IssuedReader(new ByteArrayInputStream(bytes)).read();
  }
}
