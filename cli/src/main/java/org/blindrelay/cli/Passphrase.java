package org.blindrelay.cli;

import java.nio.file.Path;
import java.util.Arrays;
import org.blindrelay.client.RecoveryCode;
import org.blindrelay.format.BlindrelayException;

/** Gets a passphrase from an environment variable, or asks for it on the terminal. */
final class Passphrase {
  static final String VARIABLE = "BLINDRELAY_PASSPHRASE";
  private static final String RECOVERY_VARIABLE = "BLINDRELAY_RECOVERY_PASSPHRASE";
  static final String CODE_VARIABLE = "BLINDRELAY_RECOVERY_CODE";

  private Passphrase() {}

  /** The passphrase that a device already has. */
  static char[] existing(Path home) {
    String given = System.getenv(VARIABLE);
    return given != null ? checked(given) : ask(VARIABLE, "Passphrase for " + home + ": ");
  }

  /** What opens a recovery file. For one with no code, the device's passphrase is tried. */
  static char[] ofRecoveryFile(Path file, String json) {
    if (RecoveryCode.locks(json)) {
      String given = System.getenv(CODE_VARIABLE);
      String typed =
          given != null ? given : Terminal.readSecret("Recovery code for " + file + ": ");
      if (typed == null) {
        throw new BlindrelayException(
            "the recovery file is locked with the code that was shown when it was written. Set "
                + (CODE_VARIABLE + ", or run this on a terminal."));
      }
      return RecoveryCode.parse(typed).text().toCharArray();
    }
    String given = System.getenv().getOrDefault(RECOVERY_VARIABLE, System.getenv(VARIABLE));
    return given != null ? checked(given) : ask(RECOVERY_VARIABLE, "Passphrase for " + file + ": ");
  }

  /** A passphrase to lock a device with. When typed, it must be typed twice. */
  static char[] fresh(String variable, Path home) {
    String given = System.getenv(variable);
    if (given != null) {
      return checked(given);
    }
    char[] first = ask(variable, "New passphrase for " + home + ": ");
    if (!Arrays.equals(first, ask(variable, "The same again: "))) {
      throw new BlindrelayException("the two passphrases differ. Nothing was changed; try again.");
    }
    return first;
  }

  private static char[] ask(String variable, String prompt) {
    String typed = Terminal.readSecret(prompt);
    if (typed == null) {
      throw new BlindrelayException(
          "no passphrase: " + variable + " is not set, and there is no terminal to ask on.");
    }
    return checked(typed);
  }

  private static char[] checked(String passphrase) {
    if (passphrase.isEmpty()) {
      throw new BlindrelayException("the passphrase is empty. Give one that is hard to guess.");
    }
    return Input.requireDecoded(passphrase, "the passphrase").toCharArray();
  }
}
