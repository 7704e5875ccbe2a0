package org.blindrelay.client;

import java.security.SecureRandom;
import java.util.Locale;
import org.blindrelay.client.auth.identity.RecoveryKit;
import org.blindrelay.format.BlindrelayException;

/**
 * What locks a recovery file: 120 random bits, spelled to be written on paper. Nothing stores it,
 * so a lost machine does not give up the recovery key, even with its passphrase.
 */
public final class RecoveryCode {
  /** It lacks the letters that are easily misread. */
  private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

  private static final int CHARACTERS = 24;

  private final String text;

  private RecoveryCode(String characters) {
    text = characters.replaceAll("(.{4})(?=.)", "$1-");
  }

  /** A new one. Show its {@link #text} to the user, who must keep it apart from the file. */
  public static RecoveryCode generate() {
    SecureRandom random = new SecureRandom();
    StringBuilder characters = new StringBuilder();
    while (characters.length() < CHARACTERS) {
      characters.append(ALPHABET.charAt(random.nextInt(ALPHABET.length())));
    }
    return new RecoveryCode(characters.toString());
  }

  /** Reads one as it is typed: in either case, with or without its dashes. */
  public static RecoveryCode parse(String typed) {
    String characters =
        typed
            .toUpperCase(Locale.ROOT)
            .replaceAll("[\\s\\p{Z}\\p{Pd}]", "")
            .replace('O', '0')
            .replaceAll("[IL]", "1");
    if (!characters.matches("[" + ALPHABET + "]{" + CHARACTERS + "}")) {
      throw new BlindrelayException(
          "That is no recovery code, which has six groups of four letters and digits.");
    }
    return new RecoveryCode(characters);
  }

  /** Whether a recovery file has a code. Before 0.6.0, its device's passphrase locked it. */
  public static boolean locks(String recoveryJson) {
    return RecoveryKit.hasCode(recoveryJson);
  }

  public String text() {
    return text;
  }

  /** What opens its file, for {@link Device#recover} and {@link Erasures#confirm}. */
  public Unlock unlock() {
    return Unlock.passphrase(text.toCharArray());
  }
}
