import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.blindrelay.access.Role;
import org.blindrelay.client.*;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.store.MemoryEngine;

/**
 * Gives the device "admin" a firm of so many people and spaces, and writes rosters in which so many
 * have moved: {@code 1.csv}, and then {@code 2.json}. It times a first such move itself.
 *
 * <p>Each person has two devices, and is in a team of five. Each space has one team as writers, or
 * two if teams are left over, and three more people read every space.
 */
public class Firm {
  private static final Random RANDOM = new Random(1);

  public static void main(String[] args) throws IOException {
    int people = Integer.parseInt(args[0]);
    int spaces = Integer.parseInt(args[1]);
    int movers = Integer.parseInt(args[2]);
    int[] teams = IntStream.range(0, people).map(person -> person / 5).toArray();
    try (Device admin = Timer.open("admin")) {
      People firm = admin.organization().people();
      if (firm.list().isEmpty()) {
        List<String> requests =
            IntStream.range(0, 2 * people).parallel().mapToObj(Firm::request).toList();
        Timer.once("enroll (all)", () -> admin.organization().enroll(requests));
        apply("(first)", admin, roster(teams, spaces));
      }
      apply("(movers)", admin, roster(move(teams, movers), spaces));
    }
    List<String> lines = new ArrayList<>(List.of("person,device,team,space,role"));
    for (Roster.Row row : roster(move(teams, movers), spaces).rows()) {
      lines.add(
          String.join(
              ",",
              row.person(),
              row.device(),
              row.team(),
              row.space(),
              row.role() == null ? "" : row.role().toString()));
    }
    Files.write(Path.of("1.csv"), lines);
    lines.clear();
    for (Roster.Row row : roster(move(teams, movers), spaces).rows()) {
      lines.add(
          "{'person':'%s','device':'%s','team':'%s','space':'%s','role':%s}"
              .formatted(
                  row.person(),
                  row.device(),
                  row.team(),
                  row.space(),
                  row.role() == null ? null : "'" + row.role() + "'"));
    }
    Files.writeString(Path.of("2.json"), lines.toString().replace('\'', '"'));
  }

  private static void apply(String what, Device admin, Roster roster) {
    People firm = admin.organization().people();
    RosterPlan plan = Timer.once("people().plan " + what, () -> firm.plan(roster));
    Timer.once(
        "people().apply " + what + ", " + plan.steps().size() + " steps",
        () -> firm.apply(roster, plan.code()));
    if (!firm.plan(roster).steps().isEmpty()) {
      throw new AssertionError("the roster was not applied in full");
    }
    Timer.sync("sync " + what, admin);
  }

  private static String request(int device) {
    return Core.request(new MemoryEngine(), new SecureRandom(), 1, "device-" + device)
        .enrolmentRequest();
  }

  private static int[] move(int[] teams, int movers) {
    List<Integer> people = new ArrayList<>(IntStream.range(0, teams.length).boxed().toList());
    Collections.shuffle(people, RANDOM);
    int count = teams.length / 5;
    people
        .subList(0, movers)
        .forEach(person -> teams[person] = (teams[person] + 1 + RANDOM.nextInt(count - 1)) % count);
    return teams;
  }

  private static Roster roster(int[] teams, int spaces) {
    List<Roster.Row> rows = new ArrayList<>();
    for (int person = 0; person < teams.length; person++) {
      rows.add(
          new Roster.Row(
              "person-" + person, "device-" + 2 * person, "", "team-" + teams[person], "", null));
      rows.add(Roster.device("person-" + person, "device-" + (2 * person + 1)));
    }
    for (int i = 0; i < Math.max(spaces, teams.length / 5); i++) {
      rows.add(
          Roster.teamRole("team-" + i % (teams.length / 5), "ship-" + i % spaces, Role.WRITER));
    }
    IntStream.range(0, 3)
        .forEach(person -> rows.add(Roster.personRole("person-" + person, "*", Role.READER)));
    return new Roster(rows);
  }
}
