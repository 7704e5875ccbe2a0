package org.blindrelay.fleet.kit;

import static java.util.Objects.requireNonNull;

import com.google.gson.Gson;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.blindrelay.client.runtime.Core;
import org.blindrelay.fleet.host.Progress;
import org.blindrelay.fleet.workload.Fleet;
import org.blindrelay.fleet.workload.Names;
import org.blindrelay.format.Hash;
import org.blindrelay.format.PublicKey;
import org.blindrelay.format.Signer;
import org.blindrelay.secrets.ContentKey;
import org.blindrelay.server.ClusterLayout;
import org.blindrelay.server.Disk;

/**
 * Makes a run's {@link Kit}: founds the organization, enrols every device and grants its spaces,
 * all in the product's usual way and with fresh random keys. They all live only in memory.
 */
public final class Enrolment {

  private static final Gson GSON = new Gson();

  private final Path dir;
  private final Fleet fleet;
  private final SecureRandom random = new SecureRandom();
  private final byte[] unlockKey = ContentKey.generate(random).exportSecret();
  private final Administrator administrator = Administrator.create();
  private final Core admin = administrator.core();
  private final Map<Integer, Roster.Author> authors = new ConcurrentHashMap<>();

  private Enrolment(Path dir, Fleet fleet) {
    this.dir = dir;
    this.fleet = fleet;
    note(Fleet.ADMINISTRATOR, admin.signer());
  }

  /** Fills an empty directory. There must be a host for each of the workload's servers. */
  public static Kit prepare(
      Path dir, Kit.Order order, List<ClusterLayout.Host> hosts, Progress progress) {
    Enrolment enrolment = new Enrolment(dir, order.fleet());
    Core admin = enrolment.admin;
    String organization = admin.organization().toJson();
    Kit.layOutCluster(dir, hosts, organization);
    enrolment.enrolAll(progress);
    List<Roster.Space> spaces = new ArrayList<>();
    int count = enrolment.fleet.spaces();
    progress.say("granting " + count + " spaces");
    progress.showing(
        () -> spaces.size() + " of " + count,
        () -> IntStream.range(0, count).forEach(space -> spaces.add(enrolment.found(space))));
    admin.seal();
    enrolment.spoolAccess();
    String nonceSeed = Roster.hex(ContentKey.generate(enrolment.random).exportSecret());
    return Kit.seal(
        dir,
        order,
        new Roster(Roster.hex(enrolment.unlockKey), nonceSeed, enrolment.authors, spaces));
  }

  private void enrolAll(Progress progress) {
    Path file = Kit.devices(dir);
    Disk.attempt(
        "write",
        file,
        () -> {
          try (FileSystem zip = FileSystems.newFileSystem(file, Map.of("create", "true"))) {
            progress.forEach(
                "enrolling " + fleet.devices() + " devices",
                IntStream.range(0, fleet.devices()).boxed().toList(),
                device -> enrol(device, zip));
            return true;
          }
        });
  }

  private void enrol(int number, FileSystem zip) {
    Core device = Administrator.applicant(number);
    String invite = admin.enroll(device.enrolmentRequest());
    note(number, device.signer());
    if (fleet.role(number) != Fleet.Role.IDLE) {
      String seed = Roster.hex(device.identity().secrets().seed().exportSecret());
      String json = GSON.toJson(new Enrolled(Names.device(number), seed, invite));
      Path entry = zip.getPath(String.valueOf(number));
      Disk.attempt("write", entry, () -> Files.writeString(entry, json));
    }
  }

  private void note(int number, Signer signer) {
    authors.put(
        number, new Roster.Author(signer.publicKey().toString(), Roster.hex(signer.exportSeed())));
  }

  private Roster.Space found(int space) {
    List<Integer> writers = new ArrayList<>();
    List<String> readers = new ArrayList<>();
    for (int device : fleet.followers(space)) {
      if (fleet.writes(device, space)) {
        writers.add(device);
      } else {
        readers.add(Names.device(device));
      }
    }
    Hash id = administrator.found(space, writers.stream().map(Names::device).toList(), readers);
    writers.add(Fleet.ADMINISTRATOR);
    Map<Integer, String> grants = new HashMap<>();
    for (int writer : writers) {
      PublicKey author = PublicKey.fromHex(requireNonNull(authors.get(writer)).id());
      grants.put(writer, administrator.contextOf(id, author).grant().toString());
    }
    String key = Roster.hex(administrator.firstKey(id).exportSecret());
    return new Roster.Space(id.toString(), key, grants);
  }

  /** Writes out what the administrator's sync would have uploaded. */
  private void spoolAccess() {
    try (Spool spool = new Spool(Kit.access(dir))) {
      for (Hash id : administrator.writtenSpaces()) {
        administrator.visit(id, part -> spool.add(id, part), spool::add);
      }
    }
  }
}
