package org.blindrelay.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.text.NumberFormat;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.blindrelay.client.csv.Sheet;
import org.blindrelay.client.tooling.Internals;
import org.blindrelay.format.Hash;
import org.blindrelay.merge.Json;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import stores what a sheet's author meant, or refuses. */
class MisreadSheetsTest {
  private static final CsvOptions BY_REF = CsvOptions.keyedBy("ref");

  private Device device;
  private Space space;
  private Document survey;
  private Form form;

  @BeforeEach
  void open(@TempDir Path dir) {
    device =
        Internals.createOrganization(
            dir.resolve("a"), Unlock.key(new byte[32]), "Tidewater", DeviceOptions.defaults());
    space = device.createSpace("aurora");
    form = publish("tank", "cm");
    survey = space.document("survey");
    rows("");
  }

  @AfterEach
  void close() {
    device.close();
  }

  @Test
  void aPointIsNoSureDecimalMarkInAColumnThatGroupsByPoints() {
    CsvResult grouped = table("ref,pit\na,12.500\nb,1.250.000\nc,12.5", BY_REF);
    assertThat(grouped.problems().toString()).contains("'12.500' may have a thousands separator");
    assertThat(grouped.added()).isEqualTo(1);
    assertThat(table("ref,pit\nd,12.500\ne,0.250", BY_REF).added()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-05,1/5/2027,2027-05-01",
    "2027-01-05,05-Jan-27,06-Jan-27",
    "3-4,4-Mar,4-3",
    "3-12,3-Dec,Deck 3",
    "2027-03-04,4 March 2027,3 April 2027",
    "03/04/2027,3/4/2027,4/3/2027",
    "1/2,2-Jan,1-2",
    "04-MAR-27,4-Mar-27,3-Apr-27",
    "4-March-27,4-Mar-27,5-March-27",
    "3-4,3/4/2027,3-5",
    "3/4,03/04/27,3.4.12",
    "3-4,2027-03-04,2027-03-05",
    "1.10,01. Okt,02. Okt",
    "1-2,01-févr.,Tank 1",
    "2027-03-04 10:15:42,2027-03-04 10:15,2027-03-04 10:15:43",
    "2027-03-04 09:30:15,2027-03-04 9:30,2027-03-04 9:31",
    "2027-03-04 09:30,2027-03-04 09:30:00,2027-03-04 09:30:20",
    "14:30:15,14:30,14:30:16",
    "14:30:15.250,14:30:15,14:30:15.5",
    "14:30:15.678,14:30:16,14:30:17",
    "14:30:15.678,14:30:15.68,14:30:16.0",
    "14:30:59.7,2:31:00 PM,14:31:01",
    "2027-03-04 14:30:15.678,30:15.7,30:15.8",
    "2027-03-04 14:30:59.678,2027-03-04 14:31:00,2027-03-05 14:31:00",
    "23:59:59.7,00:00:00,00:00:01",
    "2027-03-31 23:59:59.7,2027-04-01 00:00:00,2027-04-02 00:00:00",
    "5:30.25,05:30.3,5:30.2",
    "1:5,01:05,1:50",
    "3:01,03:01,3:1",
    "2:15,02:15,1:75",
    "2:00,2:00:00,1:60",
    "1:90,02:30,1:91",
    "1:2:3,1:02:03,1:2:4",
    "125:30,125:30:00,25:30",
    "09:30,9:30,9:30 PM",
    "14:30,2:30:00 PM,14:30:15",
    "2027-03,01/03/2027,02/03/2027",
    "2027-03,2027-03-01,2027-01-03",
    "March 1998,1-Mar-98,3-Jan-98",
    "03/2027,3/1/27,04/2027",
    "2.30,Feb-30,1.2.30",
    "12.20,12.1.20,12.2.20",
    "2027-01-05 22:30,1/5/2027 10:30 PM,1/5/2027 10:31 PM"
  })
  void aRespelledDateIsRefusedAndACorrectedOneIsNot(
      String stored, String respelled, String corrected) {
    rows("{'ref':'%s'},{'ref':'Bow','serial':'%s'}".formatted(stored, stored));
    String file = "ref,serial\n%1$s,x\nBow,%1$s";
    assertThat(table(file.formatted(respelled), BY_REF).refused()).isEqualTo(2);
    assertThat(table(file.formatted(corrected), BY_REF).refused()).isZero();
  }

  // porthole-3
  @ParameterizedTest
  @CsvSource({
    "15.20,15.1.20",
    "45-60,45-1-60",
    "2024.35,2024.35.1",
    "0-20,1-0-20",
    "13/27,1/13/27"
  })
  void aNumberThatIsNoMonthGainsNoFirstDay(String stored, String cell) {
    rows("{'ref':'%s'},{'ref':'Bow','serial':'%s'}".formatted(stored, stored));
    assertThat(table("ref,serial\n%1$s,x\nBow,%1$s".formatted(cell), BY_REF).refused()).isZero();
  }

  // pennant-3
  @ParameterizedTest
  @CsvSource({
    "HH:mm:ss|H:mm:ss|h:mm:ss a, HH:mm:ss|H:mm:ss|HH:mm|H:mm|h:mm a|hh:mm:ss a",
    "H:m|H:m:s, HH:mm|H:mm",
    "HH:mm:ss.678|yyyy-MM-dd H:mm:ss.71, mm:ss.7",
    "HH:mm|H:mm|h:mm a|h:mma, HH:mm|H:mm|HH:mm:00|h:mm a|h:mm:00 a",
    "yyyy-MM|MM/yyyy|MMMM yyyy, 01/MM/yyyy|M/1/yyyy|01.MM.yy|yyyy-MM-01|MMM-yy|1-MMM-yy",
    "yyyy-MM-dd, M/d/yyyy|dd/MM/yy|dd.MM.yyyy|d-MMM-yy|yyyy/M/d|yyyy-MM-dd 00:00:00",
    "yyyy-MM-dd HH:mm:ss, yyyy-MM-dd H:mm|M/d/yyyy H:mm|dd.MM.yy HH:mm|yyyy-MM-dd h:mm:ss a"
  })
  void aRandomTimeIsRefusedInAnotherSpellingButAnotherTimeIsNot(String typed, String written) {
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      LocalDateTime time =
          LocalDateTime.of(1990, 1, 1, 0, 0).plusSeconds(random.nextInt(1_500_000_000));
      DateTimeFormatter own = anyOf(typed, random);
      String stored = own.format(time);
      String cell = anyOf(written, random).format(time);
      String other = own.format(time.plusYears(40).plusMinutes(1));
      rows("{'ref':'%s'},{'ref':'Bow','serial':'%s'}".formatted(stored, stored));
      String file = "ref,serial\n%1$s,x\nBow,%1$s";
      assertThat(table(file.formatted(cell), BY_REF).refused())
          .as("%s for %s", cell, stored)
          .isEqualTo(cell.equals(stored) ? 0 : 2);
      assertThat(table(file.formatted(other), BY_REF).refused())
          .as("%s for %s", other, stored)
          .isZero();
    }
  }

  // porthole-2
  @Test
  void aRandomDayDoesNotEndInTheNextOnesMidnight() {
    Random random = new Random(1);
    String days = "yyyy-MM-dd|M/d/yyyy|dd/MM/yyyy|dd.MM.yyyy|d MMM yyyy|d-MMM-yy";
    for (int i = 0; i < 100; i++) {
      LocalDate day = LocalDate.of(2020, 1, 1).plusDays(random.nextInt(4000));
      String stored = anyOf(days, random).format(day) + " 23:59:59." + random.nextInt(500, 1000);
      String cell =
          anyOf(days, random).format(day.plusDays(1))
              + List.of(" 00:00:00", " 0:00", " 12:00:00 AM").get(random.nextInt(3));
      rows("{'ref':'%s'},{'ref':'Bow','serial':'%s'}".formatted(stored, stored));
      assertThat(table("ref,serial\n%1$s,x\nBow,%1$s".formatted(cell), BY_REF).refused())
          .as("%s for %s", cell, stored)
          .isEqualTo(2);
    }
  }

  // page-8
  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t', '|'})
  void aNumberInAnyLocaleIsReadAsItWasMeantOrRefused(char separator) {
    Random random = new Random(separator);
    for (Locale locale : List.of(Locale.US, Locale.GERMANY, Locale.FRANCE, Locale.ITALY)) {
      NumberFormat shown = NumberFormat.getInstance(locale);
      Map<String, BigDecimal> meant = new HashMap<>();
      StringBuilder file = new StringBuilder("ref" + separator + "pit\n");
      for (int i = 0; i < 200; i++) {
        long digits = random.nextLong((long) Math.pow(10, 1 + random.nextInt(8)));
        BigDecimal number = BigDecimal.valueOf(digits - 5, random.nextInt(4));
        meant.put("P" + i, number);
        file.append("P" + i + separator + '"' + shown.format(number) + "\"\n");
      }
      rows("");
      assertThat(table(file.toString(), BY_REF).added()).isPositive();
      for (JsonElement each : survey.read().getAsJsonArray("rows")) {
        JsonObject row = each.getAsJsonObject();
        assertThat(row.get("pit").getAsBigDecimal())
            .as("in %s", locale)
            .isEqualByComparingTo(meant.get(row.get("ref").getAsString()));
      }
    }
  }

  @Test
  void theAdviceOnADoubtfulNumberLeadsToEitherMeaning() {
    assertThat(table("ref;pit\na;12,500", BY_REF).problems().toString())
        .contains("12500", "12,5000");
    assertThat(table("ref;pit\na;12500\nb;12,5000", BY_REF).added()).isEqualTo(2);
    assertThat(survey.json()).contains(json("'pit':12500"), json("'pit':12.5"));
  }

  // plumb-5
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRandomKeyNamesOneReportWithAndWithoutItsForm(boolean isFormFirst) {
    Random random = new Random(1);
    Map<String, List<String>> spellings =
        Map.of(
            "'type':'number'", List.of("%d", "0%d", "+%d", "%d.0", "%de0", "−%d", "00%d.50"),
            "'type':'string','format':'date'", List.of("2027-3-%d", "%d.3.2027", "%d March 2027"),
            "'enum':['a1','a2'],'x-labels':{'a1':'Hold 1'}", List.of("Hold 1", "A2"));
    for (String type : new TreeSet<>(spellings.keySet())) {
      space = device.createSpace("of " + type.length());
      Form keyed = Form.parse(json("{'$id':'k','properties':{'ref':{" + type + "}}}"));
      space.forms().publish(keyed);
      for (int i = 1; i <= Math.min(28, 9 * spellings.get(type).size()); i++) {
        String key = spellings.get(type).get(random.nextInt(spellings.get(type).size()));
        String file = "ref\n" + key.formatted(i);
        documents(isFormFirst ? keyed : null, file, BY_REF);
        assertThat(documents(isFormFirst ? null : keyed, file, BY_REF).added()).as(file).isZero();
      }
      assertThat(space.documents()).isNotEmpty();
    }
  }

  @Test
  void aKeyColumnThatTheFormLacksOnlyNamesTheReport() {
    CsvOptions byJob = CsvOptions.keyedBy("Job no");
    assertThat(documents(form, "Job no,pit\nJ-1,4", byJob).added()).isEqualTo(1);
    assertThat(documents(null, "Job no,pit\nJ-1,5", byJob).changed()).isEqualTo(1);
    assertThat(space.document("J-1").json()).contains(json("'pit':5")).doesNotContain("Job no");

    assertThatThrownBy(() -> table("Job no,pit\nJ-1,4", byJob)).hasMessageContaining("no field");
    rows("{'Job no':'J-1'}");
    assertThat(table("Job no,pit\nJ-1,4", byJob).changed()).isEqualTo(1);
  }

  @Test
  void aHeadingMayBeTheTitleOfOneFieldInASection() {
    assertThat(documents(Form.builtIn(), "ref,Shell plating\na,Good", BY_REF).added()).isEqualTo(1);
    assertThat(space.document("a").json()).contains(json("'hull':{'plating':'good'}"));

    String section = "{'type':'object','properties':{'name':{'type':'string'}}}";
    Form two = Form.parse(json("{'$id':'t','properties':{'a':%1$s,'b':%1$s}}".formatted(section)));
    assertThatThrownBy(() -> documents(two, "ref,Name\nb,Olsen", BY_REF))
        .hasMessageContaining("no field");
  }

  @Test
  void aSummaryUnderTheRowsIsNoRowAndDotsNameNoReport() {
    documents(null, "ref,n\nAverage,1\n.,2\n..,2\nb,3\nSum,6\nMax.,3\nMean:,2", BY_REF);
    assertThat(space.documents()).containsExactly("Average", "b", "survey");
    assertThat(documents(null, "ref,n\nb,3\nAverage,2", BY_REF).changed()).isEqualTo(1);
  }

  // strake-2
  @Test
  void norIsOneWithMoreLinesUnderIt() {
    documents(null, "ref,n\nb,3\nAverage,3\nc,4\nSum,7\nSigned by,Ada", BY_REF);
    assertThat(space.documents()).contains("b", "c").doesNotContain("Average", "Sum");
  }

  // strake-1
  @Test
  void aStoredKeyWithACommaIsNotTakenForADecimal() {
    survey.put(json("{'rows':[{'id':'a','ref':'3,4','mm':12}]}"));
    table("ref;mm\n3,4;9", BY_REF);
    assertThat(survey.json()).isEqualTo(json("{'rows':[{'id':'a','mm':9,'ref':'3,4'}]}"));

    survey.put(json("{'rows':[{'id':'a','ref':'3,4'},{'id':'b','ref':3.4}]}"));
    assertThat(table("ref;mm\n3,4;9", BY_REF).changed()).isZero();

    documents(null, "ref,n\n\"5,6\",1", BY_REF);
    documents(null, "ref;n\n5,6;2", BY_REF);
    assertThat(space.documents()).containsExactly("5,6", "survey");
    assertThat(space.document("5,6").json()).contains(json("'n':2"));
  }

  @Test
  void aListOfRefusedRowsThatIsCutSaysSo() {
    assertThat(table("ref,pit" + "\n,1".repeat(1000), BY_REF).warnings()).isEmpty();
    assertThat(table("ref,pit" + "\n,1".repeat(1001), BY_REF).warnings().toString())
        .contains("first 1000");
  }

  // chandler-2
  @Test
  void aLineThatIsShapedLikeTheNumberedRowAboveItIsNoHeader() {
    String file = "ref,member,mm,remark\n12,Web,11.5,\n13,Shell,9,\n14,Ref,8.5,";
    assertThat(documents(null, file, BY_REF).added()).isEqualTo(3);
    assertThatThrownBy(() -> documents(null, "ref,By,On,At\n12,Web,1,\nno,ref,2027", BY_REF))
        .hasMessageContaining("may be the header");
  }

  private static DateTimeFormatter anyOf(String patterns, Random random) {
    String[] all = patterns.split("\\|", -1);
    return DateTimeFormatter.ofPattern(all[random.nextInt(all.length)], Locale.US);
  }

  @Test
  void aTitleThatIsWiderThanTheHeaderIsNotTakenForIt() {
    assertThatThrownBy(
            () -> documents(null, "Sorted by,ref,Printed,5 Jan\nref,name,flag\n9,A,NO", BY_REF))
        .hasMessageContaining("may be the header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Cracked; ref; see photo", "6E12"})
  void textThatOnlyLooksLikeAMishapIsRead(String text) {
    table("ref,serial\nBow,\"" + text + "\"", BY_REF);
    assertThat(survey.json()).contains(text);
  }

  // chandler-2
  @Test
  void aLineOfAQuotedCellIsNoHeaderAndHidesNone() {
    String note = "\"Checked:\nref\nWelds\"";
    table("ref,serial\nBow," + note, BY_REF);
    assertThat(survey.json()).contains("Checked:\\nref\\nWelds");
    assertThatThrownBy(() -> documents(null, "By,ref\nNote," + note + "\nref,a,b\n9,A,B", BY_REF))
        .hasMessageContaining("line 1 and line 5");
  }

  // deps-6
  @Test
  void whatWouldFillTheHeapIsRefusedButQuotedSeparatorsAreNoCells() {
    String commas = ",".repeat(20_000);
    assertThatThrownBy(() -> table("ref\n5\" pipe" + commas, BY_REF))
        .hasMessageContaining("16384 cells");
    Sheet sheet =
        Sheet.find("a;b\n1; \"\"\"" + ",;".repeat(20_000) + "\"", cells -> cells.size() == 2)
            .orElseThrow();
    List<Integer> widths = new ArrayList<>();
    sheet.forEachRow((cells, line) -> widths.add(cells.size()));
    assertThat(widths).containsExactly(2);
    assertThat(Sheet.find("ref" + commas, cells -> cells.contains("ref"))).isEmpty();
  }

  @Test
  void aHeadingMayBeBrokenOverLines() {
    CsvResult result = table("Title\r\nref,\"pit\r\n(cm)\"\r\nKeel,4\r\nBow,x", BY_REF);
    assertThat(survey.json()).contains(json("'pit':4"));
    assertThat(result.problems()).singleElement().matches(problem -> problem.line() == 5);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "3 September 2027",
        "3 Sept 2027",
        "Sep 3, 2027",
        "September 3, 2027",
        "2027.09.03",
        "3.9.2027",
        "2027-09-03 00:00:00"
      })
  void aDateWithOneMeaningIsReadButNoTimeIsDropped(String date) {
    Form dated =
        Form.parse(json("{'$id':'d','properties':{'on':{'type':'string','format':'date'}}}"));
    space.forms().publish(dated);
    String file =
        "ref,on\na,\"%s\"\nb,2027-09-03 10:00:00\nc,03/09/2027\nd,27.09.03".formatted(date);
    assertThat(documents(dated, file, BY_REF).refused()).isEqualTo(3);
    assertThat(space.document("a").json()).contains("2027-09-03");
    assertThat(documents(dated, file, BY_REF).unchanged()).as("imported again").isEqualTo(1);
  }

  @Test
  void aStoredRowKeepsItsIdAndANewOneGetsItsOwn() {
    rows("{'id':'aaaaaaaa','ref':'Bow'},{'id':2,'ref':'Keel'}");
    assertThat(table("id,ref\naaaaaaaa,Copy\n2,Deck\n3,Keel", BY_REF).added()).isEqualTo(2);
    assertThat(survey.json()).contains(json("{'id':2,'ref':'Keel'}"));
    assertThat(survey.problems()).isEmpty();
  }

  @Test
  void aRenamedRowIsNoCopyOfTheOneThatTakesItsKey() {
    table("ref\nP1", BY_REF);
    survey.edit(edit -> edit.set("/rows/0/ref", "P1-old"));
    assertThat(table("ref\nP1", BY_REF).added()).isEqualTo(1);
    assertThat(survey.problems()).isEmpty();
  }

  @Test
  void aRowIsReadByItsReportsOwnFormOrRefused() {
    Form later = publish("tank", "mm");
    String inMillimetres = "ref,pit (mm)\nsurvey,4";
    assertThat(documents(later, inMillimetres, BY_REF).problems().toString())
        .contains(form.id(), later.id());
    assertThat(documents(null, inMillimetres, BY_REF).refused()).isEqualTo(1);
    assertThat(documents(null, "ref,pit\nsurvey,ten", BY_REF).refused()).isEqualTo(1);
    assertThat(documents(null, "ref,$form\nsurvey," + later.id(), BY_REF).refused()).isEqualTo(1);
    assertThat(documents(publish("hold", "cm"), "ref,pit\nsurvey,4", BY_REF).refused())
        .isEqualTo(1);
    assertThat(survey.history()).hasSize(1);

    assertThat(documents(later, "ref,serial\nsurvey,7", BY_REF).changed()).isEqualTo(1);
    assertThat(documents(null, "ref,pit (cm)\nsurvey,4", BY_REF).changed()).isEqualTo(1);
    assertThat(survey.json()).contains(form.id(), json("'pit':4"), json("'serial':'7'"));
  }

  @Test
  void aCopyHasItsFormsTypesAndNoListTurnsIntoText() {
    documents(null, "ref,$form,serial\ncopy," + form.id() + ",4711", BY_REF);
    assertThat(space.document("copy").json()).contains(json("'4711'"));
    assertThat(documents(null, "ref,list\nplain,\"[1,2]\"", BY_REF).refused()).isEqualTo(1);
  }

  @Test
  void newReportsAndRowsStartWithTheirDefaults() {
    documents(form, "ref\nfresh", BY_REF);
    table("ref\nP1", BY_REF);
    assertThat(List.of(space.document("fresh").json(), survey.json()))
        .allMatch(each -> each.contains(json("'state':'open'")));
  }

  @Test
  void aKeyThatLostItsZerosMakesNoSecondRow() {
    table("pit,serial\n12.00,a\n12.50,b", CsvOptions.keyedBy("pit"));
    CsvResult again = table("pit,serial\n12,a\n12.5,c\n12.500,d", CsvOptions.keyedBy("pit"));
    assertThat(List.of(again.unchanged(), again.changed(), again.refused())).containsOnly(1L);

    String exact = "ref,serial\n4.10,a\n4.1,b\n007,c";
    String saved = "ref,serial\n4.1,a\n4.1,b\n7,c";
    assertThat(table(exact, BY_REF).added()).isEqualTo(3);
    assertThat(table(saved, BY_REF).refused()).isEqualTo(3);
    assertThat(documents(null, exact, BY_REF).added()).isEqualTo(3);
    assertThat(documents(null, saved, BY_REF).refused()).isEqualTo(3);
    assertThat(documents(null, exact, BY_REF).unchanged()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReportThatIsGoneDoesNotReturnUnderARespelledKey(boolean isErased) {
    Random random = new Random(7);
    Map<String, String> spellings =
        new LinkedHashMap<>(
            Map.of(
                "2027-01-05",
                "1/5/2027",
                "2027-03-04",
                "4-Mar-27",
                "01.10",
                "1.1",
                "0000000000000017",
                "17"));
    for (int i = 1; i <= 40; i++) {
      String number = (100 * i + random.nextInt(100)) + (random.nextBoolean() ? "" : ".5");
      String zeros = "0".repeat(1 + random.nextInt(4));
      spellings.put(
          random.nextBoolean()
              ? zeros + number
              : number + (number.contains(".") ? "" : ".") + zeros,
          number);
    }
    documents(null, "ref,serial\n" + String.join(",a\n", spellings.keySet()) + ",a", BY_REF);
    if (isErased) {
      String code = space.erasures().plan(spellings.keySet()).code();
      String kit = device.organization().exportRecoveryKey();
      space.erasures().confirm(spellings.keySet(), code, kit, null);
    } else {
      spellings.keySet().forEach(name -> space.document(name).delete());
    }

    documents(null, "ref,serial\n" + String.join(",a\n", spellings.values()) + ",a\n7,a", BY_REF);
    assertThat(space.documents()).containsExactly("7", "survey");
  }

  @Test
  void aPaddedNoteIsNoRow() {
    documents(null, "ref,flag\na,\nb,NO\n,\nPrinted by Rita,\nTotal,2", BY_REF);
    assertThat(space.documents()).containsExactly("a", "b", "survey");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Sorted by,ref\nimo,ref\n1,a",
        "ref,Aurora\nref,imo\na,1",
        "By,ref\nref,imo\na,1",
        "ref\nimo;ref\n1;a",
        "By:,ref,On:,Monday\nref,imo,,\na,1,,"
      })
  void aTitleIsNotTakenForTheHeader(String file) {
    assertThatThrownBy(() -> documents(null, file, BY_REF))
        .hasMessageContaining("line 1 and line 2");
    assertThat(documents(null, "ref,kind\na,x\nref,kind\nb,ref", BY_REF).added()).isEqualTo(2);
  }

  @Test
  void numbersAsProgramsWriteThemAreNoText() {
    for (String cell : List.of("1.5e-05", "1e-05", "5.0E-4", ".5", "+0.3", "−0.4")) {
      documents(null, "ref,wear\nat" + cell + "," + cell, BY_REF);
      assertThat(space.document("at" + cell).get("/wear").orElseThrow()).matches(Json::isNumber);
    }
    assertThat(documents(null, "ref,wear\na,1'234.5\nb,1.234.567", BY_REF).refused()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anExportThatASpreadsheetHasOnlySavedWritesNothing(int seed) {
    Random random = new Random(seed);
    StringJoiner rows = new StringJoiner(",");
    for (int i = 0; i < 200; i++) {
      rows.add(
          "{'id':'%s','ref':'%s','serial':'%s','pit':%s}"
              .formatted(
                  "0" + i,
                  random.nextBoolean() ? "P" + i : "0".repeat(random.nextInt(2)) + number(random),
                  text(random),
                  number(random)));
    }
    rows(rows.toString());
    if (seed % 2 == 0) {
      survey.edit(edit -> edit.remove("/$form"));
    }
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    space.spreadsheets().exportTable("survey", "/rows", out);
    String saved =
        Pattern.compile("\"([^\"]*)\"")
            .matcher(out.toString(UTF_8))
            .replaceAll(cell -> respelled(cell.group(1), random));
    var heads = survey.heads();

    CsvResult result = table(saved, BY_REF);
    assertThat(result.preview()).isEmpty();
    assertThat(result.unchanged()).isPositive();
    assertThat(survey.heads()).isEqualTo(heads);
  }

  @Test
  void aColumnOfMixedTypesIsNamed() {
    assertThat(documents(null, "ref,wear,flag\n1,0.5,NO\nb,n/a,PA", BY_REF).warnings())
        .singleElement()
        .asString()
        .contains("'wear'");
  }

  @Test
  void anImportMakesTheChangesOfItsPreviewOrNone() {
    rows("{'id':'a','ref':'Bow','pit':10},{'id':'b','ref':'Keel','pit':18}");
    documents(null, "ref,pit\nBow,10\nKeel,18", BY_REF);
    String file = "ref,pit\nBow,9.5\nKeel,18";
    CsvOptions ofTable = BY_REF.withCode(table(file, BY_REF.withCheckOnly(true)).code());
    CsvOptions ofReports =
        BY_REF.withCode(documents(null, file, BY_REF.withCheckOnly(true)).code());
    survey.edit(edit -> edit.set("/rows/1/pit", 6));
    space.document("Keel").edit(edit -> edit.set("/pit", 6));

    assertThatThrownBy(() -> table(file, ofTable)).hasMessageContaining("preview");
    assertThatThrownBy(() -> documents(null, file, ofReports)).hasMessageContaining("preview");
    assertThat(survey.json() + space.document("Bow").json()).doesNotContain("9.5");

    survey.edit(edit -> edit.set("/rows/1/pit", 18));
    space.document("Keel").put(json("{'ref':'Keel','pit':18,'note':'not in the file'}"));
    assertThat(table(file, ofTable).changed()).isEqualTo(1);
    assertThat(documents(null, file, ofReports).changed()).isEqualTo(1);
  }

  private static String number(Random random) {
    long digits = random.nextLong((long) Math.pow(10, 1 + random.nextInt(18)));
    return BigDecimal.valueOf(digits, random.nextInt(3)).toPlainString();
  }

  private static String text(Random random) {
    return List.of(number(random), "00" + number(random), "12E3", "true", "2027-01-31", "Keel")
        .get(random.nextInt(6));
  }

  // davit-1
  @Test
  void aRowWithNoIdStaysTheRowOfItsKey() {
    Random random = new Random(1);
    for (int story = 0; story < 40; story++) {
      List<String> tanks = new ArrayList<>(List.of("T1", "T2", "T3", "T4", "T5"));
      StringJoiner rows = new StringJoiner(",");
      tanks.forEach(
          tank -> rows.add("{'ref':'%d','serial':'%s'}".formatted(tanks.indexOf(tank), tank)));
      survey = space.document("survey " + story);
      rows(rows.toString());
      List<Hash> before = survey.heads();
      Collections.shuffle(tanks, random);
      StringJoiner sheet = new StringJoiner("\n", "ref,serial\n", "\n9,T9");
      tanks.forEach(tank -> sheet.add(tanks.indexOf(tank) + "," + tank));
      int row = random.nextInt(tanks.size());

      space.spreadsheets().importTable(survey.name(), "/rows", stream(sheet.toString()), BY_REF);
      survey.editAt(before, edit -> edit.set("/rows/" + row + "/pit", 7));

      assertThat(survey.get("/rows/" + row).orElseThrow())
          .isEqualTo(
              Json.parse(
                  json("{'ref':'%d','serial':'%s','pit':7}".formatted(row, tanks.get(row)))));
      assertThat(survey.get("/rows/5/serial").orElseThrow().getAsString()).isEqualTo("T9");
    }
  }

  // davit-5
  @ParameterizedTest
  @ValueSource(strings = {"ref,pit,serial", "pit,serial,ref", "REF,pit,state"})
  void aSecondHeaderIsFoundAnywhere(String second) {
    StringJoiner file = new StringJoiner("\n", "ref,serial,pit\n", "\n\n" + second + "\n1,2,3");
    IntStream.range(0, 200).forEach(row -> file.add("f" + row + ",1,2"));

    assertThatThrownBy(() -> table(file.toString(), BY_REF))
        .hasMessageContaining("line 1 and line 203");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Point,Stbd side,Port (mm)", "stbd side,/port,POINT"})
  void aSecondHeaderIsFoundInAnySpelling(String second) {
    Form titled =
        Form.parse(
            json(
                "{'$id':'t','properties':{'rows':{'type':'array','items':{'properties':{"
                    + "'ref':{'type':'string','title':'Point'},"
                    + "'port':{'type':'number','title':'Port','x-unit':'mm'},"
                    + "'stbd':{'type':'number','title':'Stbd side'}}}}}}"));
    space.forms().publish(titled);
    survey.put(json("{'$form':'%s','rows':[]}".formatted(titled.id())));
    StringJoiner file = new StringJoiner("\n", "ref,port,stbd\n", "\n" + second + "\n1,2,3");
    IntStream.range(0, 200).forEach(row -> file.add("f" + row + ",1,2"));

    assertThatThrownBy(() -> table(file.toString(), BY_REF))
        .hasMessageContaining("line 1 and line 202");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFref,pit\n", "\uFEFF\"ref\",\"pit\"\r\n"})
  void twoExportsMayBeJoined(String header) {
    CsvResult result = table(header + "a,1\r\n" + header + "b,2", BY_REF);

    assertThat(result.problems()).isEmpty();
    assertThat(survey.get("/rows").orElseThrow().getAsJsonArray()).hasSize(2);
  }

  // davit-6
  @Test
  void aRowWithACellTooManyIsRefusedThoughThatIsEmpty() {
    CsvResult result = table("ref,pit,serial\nkeel,11,\nbow,12,5,", BY_REF);

    assertThat(result.added()).isEqualTo(1);
    assertThat(result.problems().toString()).contains("quote cells that hold the separator");
  }

  // davit-8
  @Test
  void aCellIsTheOneChoiceThatItSpells() {
    Form choices =
        Form.parse(
            json(
                "{'$id':'c','properties':{'ref':{'type':'string'},'unit':{'enum':['milli','mega'],'x-labels':{'milli':'mOhm','mega':'MOhm'}},'grade':{'enum':['0','1'],'x-labels':{'0':'1','1':'2'}}}}"));
    space.forms().publish(choices);

    CsvResult result = documents(choices, "ref,unit,grade\na,MOhm,2\nb,mohm,2\nc,MEGA,1", BY_REF);

    assertThat(space.document("a").json()).contains("\"mega\"", "\"grade\":\"1\"");
    assertThat(result.problems()).hasSize(2).allMatch(one -> one.toString().contains("may be"));
  }

  private static String respelled(String cell, Random random) {
    if (!cell.matches("[0-9.E]+")) {
      return cell.replace("true", "TRUE").replace("2027-01-31", "1/31/27");
    }
    BigDecimal kept = new BigDecimal(cell).round(new MathContext(15, RoundingMode.DOWN));
    return (cell.contains("E") || kept.doubleValue() >= 1e11) && random.nextBoolean()
        ? String.format(Locale.ROOT, "%.5E", kept)
        : kept.stripTrailingZeros().toPlainString();
  }

  private Form publish(String name, String unit) {
    String fields =
        "'ref':{'type':'string'},'serial':{'type':'string'},'pit':{'type':'number','x-unit':'%s'},'state':{'enum':['open'],'default':'open'}"
            .formatted(unit);
    Form made =
        Form.parse(
            json(
                "{'$id':'%s','properties':{%s,'rows':{'type':'array','items':{'properties':{%s}}}}}"
                    .formatted(name, fields, fields)));
    space.forms().publish(made);
    return made;
  }

  private void rows(String rows) {
    survey.put(json("{'$form':'%s','rows':[%s]}".formatted(form.id(), rows)));
  }

  private CsvResult table(String file, CsvOptions options) {
    return space.spreadsheets().importTable("survey", "/rows", stream(file), options);
  }

  // deadeye-1
  @Test
  void aDeletedSpellingDoesNotBlockTheReportThatLives() {
    Form keyed =
        Form.parse(
            json("{'$id':'k','properties':{'ref':{'type':'integer'},'state':{'type':'string'}}}"));
    space.forms().publish(keyed);
    documents(keyed, "ref,state\n7,good", BY_REF);
    space.document("007").put("{}");
    space.document("007").delete();

    assertThat(documents(keyed, "ref,state\n7,poor", BY_REF).refused()).isZero();
    assertThat(space.document("7").json()).contains("poor");
  }

  private CsvResult documents(Form chosen, String file, CsvOptions options) {
    return space.spreadsheets().importDocuments(chosen, stream(file), options);
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
