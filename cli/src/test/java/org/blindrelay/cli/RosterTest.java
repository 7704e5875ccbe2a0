package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.blindrelay.client.Roster;
import org.blindrelay.format.Mutations;
import org.junit.jupiter.api.Test;

class RosterTest {
  @Test
  void aFilledColumnNeedsAHeading() {
    assertThatThrownBy(() -> RosterFile.parseWithPeople("person,,space,role\nAda,t1,aurora,writer"))
        .hasMessageContaining("cell 2 is under no heading");
  }

  @Test
  void aHeadingMayBeBrokenOverLines() {
    assertThat(
            RosterFile.parseWithPeople("person,\"Staff\nnumber\",device,space,role\nAnna,7,t1,,"))
        .extracting(RosterFile.Row::line)
        .containsExactly(3L);
  }

  @Test
  void anySpaceInAPersonsNameIsAPlainOne() {
    for (String name : List.of("海野\u3000一郎", "علی\u200cاکبر", "Inspector\u00a0One")) {
      assertThat(new Roster.Row(name, "t1", "", "", "", null).person())
          .isEqualTo(name.replaceAll("[\u3000\u200c\u00a0]", " "));
    }
    assertThatThrownBy(() -> new Roster.Row("An\u200cna", "t1", "", "", "", null))
        .hasMessageContaining("invisible");
  }

  @Test
  void aColumnIsNotMissedForItsHeading() {
    for (String header :
        List.of(
            "person,Devices,space,role",
            "person,device,Ship,Access",
            "person,device,space,role,Teams")) {
      assertThatThrownBy(() -> RosterFile.parseWithPeople(header + "\nAnna,t1,aurora,writer"))
          .hasMessageContaining("line 1: no column is headed");
    }
    assertThat(RosterFile.parseWithPeople("person,device,space,role,Email\nAnna,t1,,,a@b"))
        .hasSize(1);
  }

  @Test
  void theWaysThatSpreadsheetsSaveATableAllReadTheSame() {
    List<String> files =
        List.of(
            "device,space,role\nt1,Ærø,writer\nt2,\"a, b\",reader",
            "\uFEFF\"Device\",\"Space\",\"Role\"\r\nt1,Ærø,WRITER\r\nt2,\"a, b\",Reader\r\n,,\r\n",
            "sep=;\rCrew 2027;;\r\rRole;Note;Device name;Space;\rwriter;\"x\ry\";t1;Ærø;\rreader;;t2;a, b",
            "tablet\tspace\trole\n t1\u00a0\tÆrø \twriter\n\ntablet\tspace\trole\nt2\ta, b\treader\n");
    for (String file : files) {
      assertThat(RosterFile.parse(file))
          .extracting(row -> row.device() + "/" + row.space() + "/" + row.role())
          .containsExactly("t1/Ærø/writer", "t2/a, b/reader");
    }
  }

  @Test
  void whatIsUnclearIsRefusedWithItsLine() {
    String start = "Crew\ndevice,space,role,note\nt1,s,reader,\"two\nlines\"\n";
    Map.of(
            start + "t2,s,captain",
            "line 5: 'captain' is not a role",
            start + "t2,,writer",
            "line 5: 't2' needs both",
            start + ",s,writer",
            "line 5: it names no device",
            start + "t2,s,writer,a,b",
            "line 5: it has more cells",
            start + "\"t2,s,writer",
            "line 5: a quotation mark",
            "device,role,Role\nt1,a,b",
            "line 1: two columns",
            "t1,s,reader",
            "no header",
            "device,space,role\n",
            "no rows")
        .forEach(
            (file, error) ->
                assertThatThrownBy(() -> RosterFile.parse(file)).hasMessageContaining(error));
  }

  @Test
  void aComplaintSpellsOutWhatWasPastedUnseen() {
    assertThatThrownBy(() -> RosterFile.parse("device,space,role\nt\u200b1\u001b[0m,,writer"))
        .hasMessageContaining("'t<U+200B>1<U+001B>[0m'");
  }

  @Test
  void aMutatedRosterIsReadOrClearlyRefused() {
    byte[] file =
        "sep=;\rCrew;;\r\rRole;Note;Device;Space\rwriter;\"x\ry\";t1;a\rreader;;t2;b"
            .getBytes(UTF_8);
    Mutations.fuzz(file, 3000, bytes -> RosterFile.parse(new String(bytes, UTF_8)));
  }
}
