import org.blindrelay.access.RevocationEntry.Erase;
import org.blindrelay.client.*;

/** Lists the people and teams that {@link Firm} made, and renames and revokes the one named. */
class Leaver extends Timer {
  public static void main(String[] args) {
    try (Device admin = open("admin")) {
      People firm = admin.organization().people();
      once("list", firm::list);
      once("teams", firm::teams);
      run("rename", () -> firm.rename(args[0], "leaver"));
      require(once("revoke", () -> firm.revoke("leaver", Erase.NO)).size() == 2);
    }
  }
}
