package org.blindrelay.merge.crdt;

import static java.util.Objects.requireNonNull;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.blindrelay.format.Encoder;
import org.blindrelay.merge.Json;
import org.blindrelay.merge.Pointer;
import org.blindrelay.merge.Transaction;
import org.blindrelay.merge.crdt.Operation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * A document's attachments as users see them.
 *
 * <p>Names that differ only in how their characters are composed are one name. Where several files
 * have one name, the latest is listed under it, and each <i>rival</i> under a name of its own. A
 * write to any of them first attaches the others under their listed names, so it touches only one.
 */
public final class Attachments {
  private static final int MAX_STEM_CHARACTERS = 100;
  private static final int MAX_EXTENSION_LENGTH = 16;
  private static final Pattern RIVAL_MARK = Pattern.compile("~[0-9a-f]{8}(?=(\\.[^.]*)?$)");

  /**
   * One file.
   *
   * @param name what it was attached as
   * @param key that name as it is stored
   * @param node the change that attached it
   */
  public record File(String listedName, String name, String key, Value value, int node) {
    public static File attachedBy(Operation attach, int node) {
      String key = String.valueOf(attach.path().key);
      return new File(listed(key), listed(key), key, attach.value(), node);
    }

    boolean isRival() {
      return !listedName.equals(name);
    }

    /** The same file, to be attached under the name that it would have as a rival. */
    public File aside() {
      String aside = rivalName(this);
      return new File(aside, aside, aside, value, node);
    }

    public byte[] reference() {
      return value.toBytes();
    }
  }

  private Attachments() {}

  /** The spelling in which a name is listed. */
  public static String listed(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** The files by their listed names. */
  public static SortedMap<String, File> list(State state) {
    SortedMap<String, File> files = new TreeMap<>();
    List<File> rivals = new ArrayList<>();
    Set<List<Object>> distinct = new HashSet<>();
    List<Map.Entry<String, Slot>> entries = state.attachments.entries();
    for (int i = entries.size() - 1; i >= 0; i--) {
      String key = entries.get(i).getKey();
      String name = listed(key);
      List<Slot.Write> writes = entries.get(i).getValue().writes();
      for (int j = writes.size() - 1; j >= 0; j--) {
        File file = new File(name, name, key, writes.get(j).value(), writes.get(j).node());
        if (distinct.add(List.of(name, file.value)) && files.putIfAbsent(name, file) != null) {
          rivals.add(file);
        }
      }
    }
    for (File rival : rivals) {
      String name = rivalName(rival);
      // An equal file under that name is this one: another device has kept it.
      while (files.containsKey(name) && !distinct.contains(List.of(name, rival.value))) {
        name = "~" + name;
      }
      files.putIfAbsent(name, new File(name, rival.name, rival.key, rival.value, rival.node));
    }
    return files;
  }

  /** Such as {@code bow~1a2b3c4d.jpg}. It depends only on the file, so all devices agree on it. */
  private static String rivalName(File file) {
    String name = file.name;
    int dot = name.lastIndexOf('.');
    int end = dot > 0 && name.length() - dot <= MAX_EXTENSION_LENGTH ? dot : name.length();
    int kept = Math.min(name.codePointCount(0, end), MAX_STEM_CHARACTERS);
    String id = new Encoder().raw(file.reference()).hash().toString().substring(0, 8);
    return name.substring(0, name.offsetByCodePoints(0, kept)) + "~" + id + name.substring(end);
  }

  /** The name that a file had before it lost it to a rival, or else its own. */
  public static String nameBeforeRivalry(String name) {
    return RIVAL_MARK.matcher(name).replaceFirst("");
  }

  /** For each name that several files have, those files: first the one that is listed under it. */
  public static Collection<List<File>> contested(State state) {
    SortedMap<String, File> files = list(state);
    SortedMap<String, List<File>> groups = new TreeMap<>();
    for (File file : files.values()) {
      if (file.isRival()) {
        groups
            .computeIfAbsent(
                file.name, name -> new ArrayList<>(List.of(requireNonNull(files.get(name)))))
            .add(file);
      }
    }
    return groups.values();
  }

  /** Maps a name to a stored file's reference. It is not for applications, which have none. */
  public static void attach(Transaction edit, String name, byte[] reference) {
    Editor editor = Editor.of(edit);
    editor.atomically(() -> attach(editor, Json.checkText(name), reference));
  }

  public static void attach(Editor editor, String name, byte[] reference) {
    File old = list(editor.state()).get(listed(name));
    if (old != null) {
      separate(editor, old.name, Set.of(old.listedName));
    }
    // The stored spelling stays, for devices to which the spellings are different names.
    String key = old == null || old.isRival() ? listed(name) : old.key;
    editor.emit(Kind.ATTACH, Path.ROOT.key(key), Value.bytes(reference));
  }

  /** Attaches a file unless it is there already, and replaces none. Returns its listed name. */
  public static String attachBeside(Transaction edit, File file) {
    Map<String, byte[]> listed = new TreeMap<>();
    list(Editor.of(edit).state()).forEach((name, each) -> listed.put(name, each.reference()));
    String name = nameAmong(listed, file);
    if (!listed.containsKey(name)) {
      attach(edit, name, file.reference());
    }
    return name;
  }

  /** The name that a file has among these, or else a free one: its own, or a rival's. */
  public static String nameAmong(Map<String, byte[]> listed, File file) {
    byte[] reference = file.reference();
    if (Arrays.equals(listed.get(file.name), reference)) {
      return file.name;
    }
    for (Map.Entry<String, byte[]> each : listed.entrySet()) {
      if (Arrays.equals(each.getValue(), reference)) {
        return each.getKey();
      }
    }
    String name = listed.containsKey(file.name) ? rivalName(file) : file.name;
    while (listed.containsKey(name)) {
      name = "~" + name;
    }
    return name;
  }

  public static void detach(Editor editor, String name) {
    File file = require(editor, name);
    separate(editor, file.name, Set.of(file.listedName));
    if (!file.isRival()) {
      editor.emit(Kind.DETACH, Path.ROOT.key(file.key), Value.NULL);
    }
  }

  /**
   * Ends the contest for a name.
   *
   * @param kept the listed name of the one file to keep, or null to keep all
   */
  public static void settle(Editor editor, String name, @Nullable String kept) {
    if (kept == null) {
      separate(editor, name, Set.of());
      return;
    }
    SortedMap<String, File> files = list(editor.state());
    String key = require(editor, name).key;
    Value chosen = require(editor, kept).value;
    separate(editor, name, files.keySet());
    editor.emit(Kind.ATTACH, Path.ROOT.key(key), chosen);
  }

  /** Keeps or brings back a file, or removes it for good. Another that has its name now stays. */
  public static void settleCovered(Editor editor, File covered, boolean keep) {
    File present = list(editor.state()).get(covered.name);
    if (present != null && present.value.equals(covered.value)) {
      if (keep) {
        attach(editor, covered.name, covered.reference());
      } else {
        detach(editor, covered.name);
      }
      return;
    }
    if (present != null) {
      attach(editor, covered.name, present.reference());
    }
    if (present == null || !present.key.equals(covered.key)) {
      editor.emit(Kind.DETACH, Path.ROOT.key(covered.key), Value.NULL);
    }
    if (keep) {
      attach(editor, present == null ? covered.name : rivalName(covered), covered.reference());
    }
  }

  private static File require(Editor editor, String name) {
    File file = list(editor.state()).get(listed(name));
    if (file == null) {
      throw Pointer.error(name, "is not attached to the document; check the name");
    }
    return file;
  }

  /**
   * Ends the contest for a name: each file is attached under its listed name, but for those that
   * the caller is about to replace or detach.
   */
  private static void separate(Editor editor, String name, Set<String> leftOut) {
    SortedMap<String, File> files = list(editor.state());
    File first = require(editor, name);
    for (Map.Entry<String, Slot> entry : editor.state().attachments.entries()) {
      if (listed(entry.getKey()).equals(name) && !entry.getKey().equals(first.key)) {
        editor.emit(Kind.DETACH, Path.ROOT.key(entry.getKey()), Value.NULL);
      }
    }
    for (File file : files.values()) {
      if (file.name.equals(name) && !leftOut.contains(file.listedName)) {
        String key = file.isRival() ? file.listedName : file.key;
        editor.emit(Kind.ATTACH, Path.ROOT.key(key), file.value);
      }
    }
  }
}
