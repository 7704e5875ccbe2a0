package org.blindrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.blindrelay.client.OrganizationView;
import org.blindrelay.format.BlindrelayException;

/** Where a roster's invites go. They replace earlier invites, and no other file. */
final class InviteFolder {
  private static final int MAX_NAME_BYTES = 255;
  private static final Pattern ASCII = Pattern.compile("\\p{ASCII}+");

  private final Path folder;

  /** Makes the folder, or throws if one of these devices' invites would destroy something. */
  InviteFolder(Path folder, Collection<String> devices) throws IOException {
    this.folder = folder;
    Map<String, String> byFoldedName = new HashMap<>();
    for (String device : devices) {
      Path file = fileOf(device);
      String twin = byFoldedName.put(file.toString().toLowerCase(Locale.ROOT), device);
      if (twin != null) {
        throw new BlindrelayException(
            ("on a memory stick, the invites of " + twin + " and " + device + " would be one file.")
                + " Enrol one of them with 'device enroll'. Nothing was changed.");
      } else if (nameOf(device).getBytes(UTF_8).length > MAX_NAME_BYTES) {
        throw new BlindrelayException(
            ("the name " + device + " is too long for a file. Enrol it with 'device enroll'.")
                + " Nothing was changed.");
      } else if (Files.exists(file, LinkOption.NOFOLLOW_LINKS) && !isReplaceable(file)) {
        throw new BlindrelayException(
            (file + " exists, and is not an invite. Name another folder with --invites.")
                + " Nothing was changed.");
      }
    }
    Files.createDirectories(folder);
  }

  void write(String device, String invite) throws IOException {
    Files.writeString(fileOf(device), invite);
  }

  private Path fileOf(String device) {
    return folder.resolve(nameOf(device));
  }

  private static String nameOf(String device) {
    return stemOf(device) + ".json";
  }

  /** Only ASCII has characters that a file's name cannot hold. */
  static String stemOf(String device) {
    return ASCII.matcher(device).replaceAll(run -> URLEncoder.encode(run.group(), UTF_8));
  }

  /** A run that was cut short may have left an empty file. */
  private static boolean isReplaceable(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    } else if (Files.size(file) == 0) {
      return true;
    }
    try {
      OrganizationView.fingerprintOfInvite(Input.text(file));
      return true;
    } catch (BlindrelayException e) {
      return false;
    }
  }
}
