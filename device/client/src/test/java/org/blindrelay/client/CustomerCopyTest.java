package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.blindrelay.client.Firm.form;
import static org.blindrelay.client.Firm.json;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.blindrelay.format.Hash;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CustomerCopyTest extends WithFirm {
  private final Form form =
      form(
          """
          'properties':{'vessel':{'type':'string'},'risk':{'type':'string','title':'Secret heading','x-internal':true},
           'deck':{'type':'object','title':'Is the deck sound?','properties':{
             'mm':{'type':'number','x-unit':'mm'},'seen':{'type':'string'},
             'photos':{'type':'array','x-widget':'photos'},
             'ours':{'type':'array','x-widget':'photos','x-internal':true},
             'finding':{'type':'object','x-finding':true,'properties':{'text':{'type':'string'}}}}},
           'rows':{'type':'array','items':{'properties':{'place':{'type':'string'},
             'blame':{'type':'string','x-internal':true}}}}}""");

  private final byte[] photo = new byte[1_200_000];

  private Document write(String device) {
    firm.ship("admin").forms().publish(form);
    firm.settle();
    new Random(1).nextBytes(photo);
    Document report = firm.ship(device).document("report");
    report.put(
        json(
            """
            {'$form':'%s','vessel':'Aurora','risk':'Secret risk','stray':{'a':'Secret key'},
             'deck':{'mm':11.5,'seen':'On 2027-01-05','photos':['../deck.jpg'],'ours':['Secret.jpg'],
               'finding':{'text':'Cracked weld'}},
             'rows':[{'id':'a','place':'Bow','blame':'Secret blame','more':'Secret cell'}]}"""
                .formatted(form.id())));
    report.attach("../deck.jpg", new ByteArrayInputStream(photo), new byte[] {1, 2, 3});
    report.attach("Secret.jpg", new ByteArrayInputStream(photo), new byte[] {4});
    report.attach("Secret, of a row that is gone.jpg", new byte[] {5});
    return report;
  }

  private static byte[] issue(Document report) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    report.signOffs().issue(report.signOffs().current().id(), out);
    return out.toByteArray();
  }

  private IssuedReport verify(byte[] file) {
    return IssuedReport.verify(new ByteArrayInputStream(file), firm.admin().publicFile(gap -> {}));
  }

  private Path unpackOriginals(Document report) throws IOException {
    ByteArrayOutputStream zip = new ByteArrayOutputStream();
    report.signOffs().issueOriginals(report.signOffs().current().id(), zip);
    Path folder = Files.createTempDirectory(dir, "originals");
    try (ZipInputStream in = new ZipInputStream(new ByteArrayInputStream(zip.toByteArray()))) {
      for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
        Files.copy(in, folder.resolve(entry.getName()));
      }
    }
    return folder;
  }

  @Test
  void itHasFindingsFirstAndNothingInternalEvenHiddenAndNoByteCanBeChanged() {
    Document report = write("admin");
    report.review().comment(report.heads(), "/vessel", "Secret comment");
    Hash signOff = report.signOffs().sign(report.heads(), "").id();
    byte[] file = issue(report);

    String html = new String(file, UTF_8);
    String evidence = new String(Base64.getDecoder().decode(html.split("\"", 9)[7]), ISO_8859_1);
    Matcher outline = Pattern.compile("copy ([A-Za-z0-9+/]+)").matcher(evidence);
    assertThat(outline.find()).isTrue();
    String headings =
        new String(
            Base64.getDecoder()
                .decode(outline.group(1).substring(0, outline.group(1).length() / 4 * 4)),
            ISO_8859_1);
    assertThat(html + evidence + headings)
        .doesNotContain("Secret", "blame", "risk")
        .contains("Is the deck sound?");
    assertThat(html)
        .containsSubsequence(
            "Aurora",
            "Findings",
            "Is the deck sound?",
            "Cracked weld",
            "Aurora",
            "11.5</bdi>&nbsp;")
        .contains("<span>2027-01-05</span>", "image/jpeg;base64,AQID")
        .hasSizeLessThan(20_000);
    IssuedReport verified = verify(file);
    assertThat(verified.attachments()).containsExactly("../deck.jpg");
    assertThat(report.signOffs().read(verified.seal()).value()).isEqualTo(report.read());
    for (int at = 0; at < file.length; at += 23) {
      byte[] changed = file.clone();
      changed[at] ^= (byte) (1 << at % 3);
      assertThatThrownBy(() -> verify(changed), "byte %d", at).hasMessageContaining("not verify");
    }
    for (int version = 1; version < 5; version++) {
      byte[] renamed = html.replace("-report-5", "-report-" + version).getBytes(UTF_8);
      assertThatThrownBy(() -> verify(renamed)).hasMessageContaining("not verify");
    }

    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    // mizzen-6
    for (SignOffs.Layout layout : SignOffs.Layout.values()) {
      assertThatThrownBy(() -> report.signOffs().issue(signOff, layout, true, whole))
          .hasMessageContaining("/rows/*/blame");
    }
    assertThat(whole.size()).isZero();
  }

  @Test
  void findingsThatWouldShareAHeadingAreHeadedByTheirPaths() {
    String finding =
        "{'type':'object','title':'%s','x-finding':true,'properties':{'text':{'type':'string'}}}";
    String section = "{'type':'object','title':'%s','properties':{%s}}";
    String coating = "'c':" + section.formatted("Coating", "'f':" + finding.formatted("Finding"));
    Form hull =
        form(
            "'properties':{'fore':%s,'aft':%s,'anchors':%s}"
                .formatted(
                    section.formatted("Forepeak", coating),
                    section.formatted("Afterpeak", coating),
                    section.formatted("Anchors", "'port':" + finding.formatted("Port"))));
    firm.ship("admin").forms().publish(hull);
    Document report = firm.ship("admin").document("report");
    report.put(
        json(
            "{'$form':'%s','aft':{'c':{'f':{'text':'Holed'}}},'anchors':{'port':{'text':'Bent'}}}"
                .formatted(hull.id())));
    report.signOffs().sign(report.heads(), "");

    byte[] file = issue(report);
    assertThat(new String(file, UTF_8))
        .containsSubsequence(
            "-report-6", "Afterpeak › Coating › Finding", "Holed", "Anchors › Port", "Bent");
    assertThat(verify(file).value()).isEqualTo(report.read());
  }

  @Test
  void theOriginalsVerifyOnlyAsTheyWereSigned() throws IOException {
    Document report = write("admin");
    report.signOffs().sign(report.heads(), "");
    report.attach("../deck.jpg", new byte[] {9});
    IssuedReport verified = verify(issue(report));
    Path folder = unpackOriginals(report);
    Path original = folder.resolve("0001 .._deck.jpg");
    assertThat(original).hasBinaryContent(photo);
    verified.verifyOriginals(folder);

    Files.write(folder.resolve("0002 more.jpg"), photo);
    assertThatThrownBy(() -> verified.verifyOriginals(folder))
        .hasMessageContaining("not one of them");
    Files.delete(folder.resolve("0002 more.jpg"));
    photo[photo.length - 1]++;
    Files.write(original, photo);
    assertThatThrownBy(() -> verified.verifyOriginals(folder)).hasMessageContaining("was changed");
    Files.delete(original);
    assertThatThrownBy(() -> verified.verifyOriginals(folder)).hasMessageContaining("it lacks");

    report.signOffs().sign(report.heads(), "Another photo");
    assertThatThrownBy(() -> verified.verifyOriginals(unpackOriginals(report)))
        .hasMessageContaining("another report's");
  }

  @Test
  void nobodySignsForAnOriginalThatIsOnlyOnAnotherTablet() {
    firm.writers("t1");

    write("t1");
    firm.carryText("t1", "admin");
    Document report = firm.ship("admin").document("report");
    assertThatThrownBy(() -> report.signOffs().sign(report.heads(), ""))
        .hasMessageContaining("not on this device");
  }

  @Test
  void everyDeviceIssuesTheSameFileAfterARemovalARestoreAndASalvage() {
    firm.writers("t1", "t2");
    firm.ship("admin").appointApprover("t1");
    firm.backUp("t2");
    Document report = write("t1");
    report.signOffs().sign(report.heads(), "");
    byte[] file = issue(report);
    firm.settle();

    firm.ship("admin").withoutSync().remove("t1");
    firm.restore("t2");
    firm.meet("t2", "admin");
    firm.salvage("t2");
    assertThat(issue(firm.ship("t2").document("report"))).isEqualTo(file);
    firm.admin().organization().revoke("t1", false);
    assertThat(verify(file).signer()).isEqualTo("t1");
  }

  @Test
  void sixHundredPhotosOnNoFormCanBeMailed() {
    Document report = firm.ship("admin").document("report");
    report.put("{}");
    for (int i = 0; i < 600; i++) {
      report.attach(i + ".jpg", new ByteArrayInputStream(new byte[50_000]), new byte[20_000]);
    }
    report.signOffs().sign(report.heads(), "");
    byte[] file = issue(report);
    assertThat(file.length).isLessThan(17_000_000);
    assertThat(verify(file).originals()).hasSize(600);
  }
}
