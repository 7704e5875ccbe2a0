import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.blindrelay.client.*;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.store.MemoryEngine;

/**
 * Publishes {@code library.json} in so many spaces, and applies a roster with so many new ships,
 * each with an inspector and an approver. It writes rosters that add as many again: {@code
 * ships.csv}, and then {@code ships.json}.
 */
public class StandardSurvey {
  private static final String HEADING = "person,device,space,role";

  public static void main(String[] args) throws IOException {
    int spaces = Integer.parseInt(args[0]);
    int ships = Integer.parseInt(args[1]);
    Form form = Form.parse(Files.readString(Path.of("library.json")));
    try (Device admin = Timer.open("admin")) {
      Timer.time("create a space", spaces, space -> admin.createSpace("vessel-" + space));
      Timer.require(
          Timer.once("publish", () -> admin.organization().forms().publish(form)).isEmpty());
      List<String> requests =
          IntStream.range(0, 6 * ships).mapToObj(StandardSurvey::request).toList();
      admin.organization().enroll(requests);
      Roster roster =
          new Roster(
              rows(ships).stream()
                  .map(row -> Roster.Row.of(row[0], row[1], "", "", row[2], row[3]))
                  .toList());
      People people = admin.organization().people();
      RosterPlan plan = Timer.once("plan new ships", () -> people.plan(roster));
      Timer.once("apply new ships", () -> people.withoutSync().apply(roster, plan.code()));
      for (String space : List.of("vessel-" + (spaces - 1), "ship-" + (ships - 1))) {
        Timer.require(admin.space(space).forms().get(form.name()).id().equals(form.id()));
      }
    }
    List<String> lines = new ArrayList<>(List.of(HEADING));
    rows(2 * ships).forEach(row -> lines.add(String.join(",", row)));
    Files.write(Path.of("ships.csv"), lines);
    String json = "{'person':'%s','device':'%s','space':'%s','role':'%s'}".replace('\'', '"');
    Files.writeString(
        Path.of("ships.json"),
        rows(3 * ships).stream().map(row -> json.formatted((Object[]) row)).toList().toString());
  }

  private static List<String[]> rows(int ships) {
    List<String[]> rows = new ArrayList<>();
    for (int person = 0; person < 2 * ships; person++) {
      String role = person % 2 == 0 ? "writer" : Roster.APPROVER;
      rows.add(new String[] {"person-" + person, "device-" + person, "", ""});
      rows.add(new String[] {"person-" + person, "", "ship-" + person / 2, role});
    }
    return rows;
  }

  private static String request(int device) {
    return Core.request(new MemoryEngine(), new SecureRandom(), 1, "device-" + device)
        .enrolmentRequest();
  }
}
