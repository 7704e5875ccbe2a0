package org.blindrelay.tablet.home;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toList;

import com.google.gson.JsonElement;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.blindrelay.client.Device;
import org.blindrelay.client.storage.PrivateFiles;
import org.blindrelay.format.BlindrelayException;
import org.blindrelay.merge.Json;
import org.jspecify.annotations.Nullable;

/**
 * Photos between the camera and their reports. Android often ends an app while the camera is open,
 * so a note of where each belongs is on the disk first, and both stay until a page has stored it.
 *
 * <p>The camera can write only to a plain file. That is encrypted as soon as the camera returns.
 */
public final class CameraRoll {
  /** A photo that waits, and the note that its page left, or null if that is damaged. */
  public record Shot(String id, @Nullable JsonElement note) {}

  private static final String NOTE = ".note";
  private static final String PLAIN = ".jpg";
  private static final String SEALED = ".photo";
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final Path folder;
  private final SecretKeySpec key;

  CameraRoll(Path folder, byte[] key) {
    this.folder = folder;
    this.key = new SecretKeySpec(key, "AES");
  }

  /** Returns the id of a new shot, whose plain file is empty. */
  public synchronized String begin(JsonElement note) throws IOException {
    Files.createDirectories(folder);
    String id = UUID.randomUUID().toString();
    seal(file(folder, id, NOTE), note.toString().getBytes(UTF_8));
    Files.createFile(plainFile(folder, id));
    return id;
  }

  /** For when no camera is open. What it wrote is kept, but for the shot that was turned down. */
  public synchronized void settle(@Nullable String turnedDown) throws IOException {
    for (String id : ids()) {
      Path plain = plainFile(folder, id);
      Path sealed = file(folder, id, SEALED);
      if (!id.equals(turnedDown) && !Files.exists(sealed) && plain.toFile().length() > 0) {
        seal(sealed, Files.readAllBytes(plain));
      }
      Files.deleteIfExists(plain);
      if (!Files.exists(sealed)) {
        discard(id);
      }
    }
  }

  public synchronized List<Shot> waiting() throws IOException {
    List<Shot> shots = new ArrayList<>();
    for (String id : ids()) {
      if (Files.exists(file(folder, id, SEALED))) {
        shots.add(new Shot(id, noteOf(id)));
      }
    }
    return shots;
  }

  private @Nullable JsonElement noteOf(String id) throws IOException {
    try {
      return Json.parse(new String(unseal(file(folder, id, NOTE)), UTF_8));
    } catch (BlindrelayException damaged) {
      return null;
    }
  }

  /** One that no longer decrypts is given up, so that its loss is told once. */
  public synchronized byte[] photo(String id) throws IOException {
    try {
      return unseal(file(folder, id, SEALED));
    } catch (BlindrelayException damaged) {
      discard(id);
      throw damaged;
    }
  }

  /** Discards the shots of the spaces that a revoked device has wiped. */
  public synchronized void followWipe(Device device) throws IOException {
    for (String id : ids()) {
      JsonElement note = noteOf(id);
      if (device.organization().isShutOut()
          && (note == null
              || !device.hasSpace(note.getAsJsonObject().get("space").getAsString()))) {
        discard(id);
      }
    }
  }

  /** The note goes last, since only that makes a shot known. */
  public synchronized void discard(String id) throws IOException {
    for (String kind : List.of(PLAIN, SEALED, NOTE)) {
      Files.deleteIfExists(file(folder, id, kind));
    }
  }

  static Path plainFile(Path folder, String id) {
    return file(folder, id, PLAIN);
  }

  private static Path file(Path folder, String id, String kind) {
    if (!id.matches("[0-9a-f-]{36}")) {
      throw new BlindrelayException("there is no such photo");
    }
    return folder.resolve(id + kind);
  }

  private List<String> ids() {
    String[] names = folder.toFile().list((unused, name) -> name.endsWith(NOTE));
    return Stream.of(names == null ? new String[0] : names)
        .map(name -> name.substring(0, name.length() - NOTE.length()))
        .collect(toList());
  }

  private void seal(Path file, byte[] content) throws IOException {
    byte[] nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    Path draft = folder.resolve("draft");
    try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
      out.write(nonce);
      out.write(crypt(Cipher.ENCRYPT_MODE, nonce, content, 0));
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    PrivateFiles.force(folder);
  }

  private byte[] unseal(Path file) throws IOException {
    byte[] stored = Files.readAllBytes(file);
    return crypt(Cipher.DECRYPT_MODE, Arrays.copyOf(stored, NONCE_BYTES), stored, NONCE_BYTES);
  }

  private byte[] crypt(int mode, byte[] nonce, byte[] bytes, int from) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
      return cipher.doFinal(bytes, from, bytes.length - from);
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BlindrelayException("a photo from the camera is damaged; take it again", e);
    }
  }
}
